# K25: a slow worker or file read can hold a volume's turn

Status: open

Found by the developers, by reading ([sandbox.md](sandbox.md)). It has not been reproduced, and has no test.
