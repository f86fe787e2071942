# K584: the token of a purged volume opens the next volume with that name

Status: fixed

## Found by
An independent, model-run review of the defaults.

## Symptom
A contractor's token for the fork `staging` read and deleted the rows of another customer, after that name was forked again.

## Cause
A token named volumes only by name, and had no time of issue.

## Fix
Tokens have `iat`. A volume that takes a used name refuses the tokens from before its creation, and those without `iat`. An undeleted volume
refuses those issued while another volume may have had its name. `import --restore` inherits the periods of the last volume. See [the
decision](../decisions/lineage.md).

## Rejected
- Refusing to reuse a name: `staging` must stay reusable.
- Volume ids in tokens: each recovery changes the id, and a backend would need a request before it mints a token.
- Refusing earlier tokens on every new volume: backends that send no `iat` would lose each new volume.

## Cost
A token is about 28 bytes longer. A deletion takes one more log entry, on the name's home shard. Each request with such a token takes one
more lookup. A backend must send `iat` for reused names.

## Tests
`security/token_of_purged_volume_opens_its_successor`, `upgrade/reused_names_permit_rollback`, and `reused_names.rs` in `crates/cli`.
