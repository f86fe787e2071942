# K210: `cluster init` replaces existing keys

Status: fixed

Found by a model tester of the operator's tools. It overwrote a root certificate or the issuer key if the other file of
the pair was absent. After a rotation of the token key, it replaced a working `client.toml` by one with an invalid
token.

**Cause.** Only one file of each pair was tested, and the new token was not verified.

**Fix.** A pair is generated only if both files are absent. The command fails, before it writes `client.toml`, if the
key list does not accept the new token.

**Tests.** `security/key_generation_replaces_existing_keys`, `generation_replaces_no_file_whose_partner_is_absent`.

**Independent check.** A model tester showed that the fix stopped `cluster up` after a rotation
(`security/local_cluster_does_not_start_after_key_rotation`). That command now keeps its `client.toml`.
