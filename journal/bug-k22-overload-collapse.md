# K22: overload collapses

Status: open

Found by the developers' load runs ([overload.md](overload.md)): at twice the morning's load there are fewer commits
than at normal load. It has not been traced, and has no test.
