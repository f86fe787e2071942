# K328: races in the job board

Status: fixed

Found by reading the board and its tests after a failure in CI.

**Causes and fixes.**

- One failed request ended the service worker's installation, so the board could not load offline, and each test waited for it until its timeout. The page now repeats the installation.
- An edit that was not queued yet had the empty mark of a committed one. It now has the mark "saving".
- Typing on right after a save kept the old read token, so the next save conflicted with the user's own. The token now follows a value that is unchanged.
- One test clicked the only card's button as soon as a mark had changed, but cards render apart from marks. It now waits for the card count too.

"a note keeps its line breaks" failed once in CI, and was never reproduced. The first cause can fail any test of the board; whether it did is not known.

**Cost.** None known.

**Tests.** The last three of `board-faults.test.js`.

**Later runs.** The steps of that test ran for 550 edits on 50 new boards, a third of them with a throttled CPU, at a load above 60. None failed.
