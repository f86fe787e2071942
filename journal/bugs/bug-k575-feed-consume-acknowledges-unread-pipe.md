# K575: `feed consume | program` loses the commits in the pipe

Status: fixed

## Found by
An independent, model-run test of earlier leads.

## Symptom
The program crashed after one of ten commits. The other nine were never delivered again, and the command exited with 0.

## Cause
The command acknowledged a batch once its write had returned. A pipe's buffer accepts a write before the reader has seen it.

## Fix
`feed consume NAME -- PROGRAM` runs the program for each batch. It acknowledges if the exit status is 0 and the pipe is empty.
Without a program, it prints one batch and acknowledges nothing. If more commits follow, it fails, so an unchanged script cannot silently repeat its first batch.

## Rejected
- A flag for the old behaviour: `-- cat` is the same.
- Acknowledging after an fsync if the output is a file: it covers no pipe.
- `--follow` without a program: the request would need a position for each unacknowledged volume.

## Cost
A changed default, and one process for each batch.

## Tests
`feed/consume_acknowledges_unread_pipe`.
