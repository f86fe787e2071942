# K23: contended `checked` writers stay unresolved

Status: open

Found by the developers' load runs ([results-0.2.md](results-0.2.md)). It has not been traced, and has no test.
