# K639: the job board ends a conflict when the new text contains the other value

Status: fixed

**Found by** an independent, model-run test of the job board with phone emulation, five times.

**Effect.** The office removed a gate code from a note. The technician's note was in conflict, and a further edit committed it with the gate code.
Typing and then tapping "Keep theirs" also committed the technician's text, because leaving the field saves it first.

**Cause.** `#getTokenOfMerge` took `edit.value.includes(value)` for consent. "Not safe to enter!" thus counted as a merge of "safe to enter".

**Fix.** That function is deleted. An edit of a field in conflict only replaces the text on the card, and only a button ends the conflict.
Equal values still need no choice. A stricter comparison was rejected, since no comparison of texts shows what the user has read.

**Cost.** A merge by hand needs one more tap. Two tests that expected the merge to commit now also press "Keep mine", and first check that nothing was committed or that the card has the text.

**Test.** `"Keep theirs" discards ... text that contains the other value` in `bindings/browser/tests/board-touch.test.js`.
