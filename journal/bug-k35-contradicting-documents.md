# K35: the documents contradict each other

Status: open

Found by a model reader of the documents, as X1 to X17 of [promises-0.2.md](promises-0.2.md). X11 and X15 are corrected,
and P1 now names the limit of X3. The others have not been examined.
