# K29: the limit on a decoded request omits boxes

Status: fixed

Found by reading the code. It was not shown on a running node.

**Cause.** Only lists were counted, although five bytes decode to a boxed sample of over 100.

**Fix.** `counted_box` counts boxed scripts, write sets and samples. `Write::requires` is counted too.

**Cost.** None known.

**Tests.** `boxed_sample_counts_towards_the_decoded_size`.
