# K479: nodes refuse their own stores after a start on an earlier cluster's disk

Status: open, cause unknown

At commit aa08a340, scenario (a) of `storage/store_of_earlier_cluster_halts_cluster` failed in a full run of the cases. It had passed at 56563791.
After the restart on the current disks, nodes 1 and 2 logged "cannot load the snapshot" for group 0 until the case ended, over 30 s later.
The error named each of the three stores in turn: "it belongs to another cluster's set of stores". The read and `gc` timed out.

It is not known whether the halt is permanent, or whether stored data is affected. The case is unchanged, and is not an expected failure.
