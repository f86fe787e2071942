# K619: a backup in a storage outage adds 1.8 GiB to a node

Status: fixed

## Found by
An independent test of earlier leads.

## Symptom
With 1 GiB of backlog, `backup run` took a node from 2,662 to 4,422 MiB.

## Cause
A capture encoded its shard's whole state, with the unflushed writes, into one growing buffer. Eight ran at once.

## Fix
The capture is encoded in chunks of 64 KiB as the connection accepts them. A long tail is encoded one write at a time, since one volume
can have the whole backlog. The bytes are the same as before. The case now grows from 1,639 to 1,843 MiB.

## Rejected
Charging the buffer to `request_memory_bytes`: backups would be refused or serialized exactly while only the logs hold the commits.

## Tests
`storage/backup_exceeds_memory_budget_in_outage`, `a_long_tail_is_encoded_in_short_chunks`, and
`a_spliced_sequence_has_the_encoding_of_the_whole_struct`.
