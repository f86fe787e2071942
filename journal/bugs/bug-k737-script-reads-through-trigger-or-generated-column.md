# K737: A `script` write commits after the refusal of a value that it reads indirectly

Status: fixed

**Found by** an independent test of the fix of K523. Release 0.4.0 has the fault too.

**How it shows.** An edit of a job's hours is refused. A later `script` write of that row reads them through a generated column, or its trigger reads `new.hours`.
It commits with the office's hours. After "mine", the job has 5 hours and an invoice for 7.

**Promise.** P7.1. A write depends on an earlier one if it "reads a value that the earlier one wrote, in a row that it updates".

**Cause.** `WriteSetRecorder::begin_statement` keeps only the read columns whose names are in the statement's text. `RowInputs` omits the reads of the target row.

**Fix.** A `script` write uses the key of each cell that its statement or its triggers read in a row that it updates. A generated column counts as all stored ones. A `checked` write needs no such keys, because its expectations notice the other value.

**Case.** `outbox/k737_script_reads_through_trigger_or_generated_column`.
