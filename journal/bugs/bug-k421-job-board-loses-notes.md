# K421: the job board loses typed notes

Status: fixed

| Loss | Cause | Fix |
| --- | --- | --- |
| Typing in a field that is in conflict dropped the user's note | The field showed the other device's text, and any edit discarded the refused one | The field shows the user's text. An edit ends the conflict only if it contains the other value |
| A second conflict showed an old draft, or no text | `resolveConflict` rewrites the queued SQL, which the page parsed | "Keep mine" queues a new edit on the current read token, so the outbox has only the page's own statements |
| A closed tab's note stayed unsent until a reload | Interrupted edits were saved only at page load | Each tab holds a Web Lock, and another saves its edits when that is released |
| A crash lost the draft | It was stored only on blur | It is stored at each key, and marked as unsaved |

The first idea was to keep showing the other device's text, and to drop the user's note only if the new text contains it. That
cannot tell a reworded merge from an accidental key, so the user's note would stay in conflict after most merges.

**Changed tests.** "a newer edit of a field replaces its conflict" now expects the user's text in the field. Another test expects the
mark `unsaved` for a draft, where it expected none.

**Not tested.** Evicted storage, Safari and Firefox. With a full `localStorage`, the text stays in its field beside an error.
