# K313: the reads of a temporary trigger are not checked

Status: fixed

Found by a model tester of the clients, in the extension. A recovered offline COMMIT invoiced an old rate.

**Cause.** Only the volume's own triggers added reads.

**Fix.** The trace names each trigger that starts. A temporary one makes every table that the connection has used count as read. Without the trace, an open temporary database does.

**Cost.** More reads are listed for such a COMMIT.

**Tests.** `extension/temporary_trigger_read_is_not_checked`.
