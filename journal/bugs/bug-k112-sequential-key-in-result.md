# K112: a result column with a placeholder is not compared

Status: fixed

Found by a model tester of `checked` and `script` writes. Two devices won one claim.

**Cause.** The column was left out of the digest.

**Fix.** Both sides replace the key of an own new row by its ordinal, and compare that.

**Cost.** None known.

**Tests.** `rowids/sequential_key_hides_changed_read`.
