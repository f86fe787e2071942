# K72: after a renumbering, `mine` changes the other device's row

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
The conflict after a renumbering listed the old rowid. `mine` then deleted or overwrote the row that had taken it.

## Cause
The renumbering changed parameters, but not the recorded row changes from which a conflict is listed. It also kept
expectations that covered an old number.

## Fix
It renumbers the keys and values of the row changes too. A changed statement is recorded again only if its row is the
device's own, or still has the values that it overwrites. Otherwise it fails and is listed, under the new numbers. That
replaces the second UPDATE that corrected a key.

## Cost
One query per changed row of another device.

## Tests
`extension/renumbered_commit_overwrites_other_devices_row`, and `test_recovery_checks.py` of the extension.
