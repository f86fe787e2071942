# K34: three faults of the operator's commands

Status: partly fixed. A killed backup still leaves its snapshot

Found by the developers, and reproduced by a model tester of the known limits. A finished store removal could not be
repeated, because removed stores were not looked up; it now succeeds. A graceful stop failed a reserved migration,
because the reservation ended with its leader; the write now reserves again, up to three times. A killed backup needs
snapshots that expire, which was not attempted. Case: `known/k34_operator_commands`.
