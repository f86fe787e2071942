# K92: a `submit` token corrupts an index with `case_sensitive_like`

Status: fixed

Found by a model tester of `checked` and `script` writes. It passed a CHECK and left a partial index without an entry.

**Cause.** The setting changes the meaning of the schema.

**Fix.** With it, a `submit` token cannot write a table whose definition, indexes or triggers use LIKE.

**Cost.** Such a write needs `write` access.

**Tests.** `security/submit_token_corrupts_index_with_like_pragma`.
