# K641: the job board jumps on each update, and one unreadable conflict hides all

Status: fixed

**Found by** an independent, model-run test of the job board with phone emulation.

| Effect | Cause | Fix |
| --- | --- | --- |
| At 390 px the page moved by 179 to over 1,200 px on each update | `fitHeight` collapsed each note at each render | It runs only for a changed value, and the row keeps its height meanwhile |
| One conflict whose page was missing hid all cards | One rejection failed `Promise.all` | That conflict gets a card without buttons |
| The card was far above the screen, and both values ran together | | The mark leads to the card, and each value has its own line |
| A deleted job's only button said "Keep theirs" | | It says "Discard my edit" |
| Two tabs that saved one note lost one text | Unsaved edits had one key of `localStorage` for each field | Each edit has its own key, and removes only the edit whose text it continues |

**Tests.** The last three of `bindings/browser/tests/board-touch.test.js`. The missing page is injected there, in `EditStore.readField`.
