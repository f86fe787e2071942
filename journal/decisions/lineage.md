# A volume's lineage

## The problem

Clients keep things and present them later: access tokens, read tokens and feed positions. Each named a volume by its name, and a snapshot by
its LSN. A recovery uses LSNs again, and a name can pass to another customer's volume. Four bugs came from that: K582, K583, K584 and K586.

## The decision

Each volume stores two lists, which are empty unless it was recovered, was forked or has a reused name. An import or a fork also
stores the time of the import and the volume that it has replaced, for repeated writes (K585, K587).

- **Earlier histories.** Each has a volume id, the last shared LSN, and the time at which the name stopped meaning it. One function decides for
  read tokens and feed positions. A position with an id continues up to that id's last shared LSN. One without an id must be shared with every
  history that had the name.
- **Refused periods.** An access token that names the volume is refused if its `iat` is in one.

A volume must know that its name was used. A fork lives on its parent's shard, so its own shard does not know that. Each deletion therefore first
records the name on the name's home shard, and every creation, fork and undelete already asks that shard.

## Options

| Option | Why not |
| --- | --- |
| Add rebuilds and forces to `predecessors` | A device resumes on a predecessor. That needs the leases that only a restore keeps |
| Use `deleted_names` | It lacks empty volumes and forks of other shards. It also decides whether an import is a restore |
| Record the name when it is delegated | The retry of a first fork would find its own record, and refuse tokens without `iat` for good |
| Refuse tokens from before the deletion, not the creation | A backend may still mint tokens for the old volume in between |
| A snapshot hash in each position | A hash cannot be checked once its commit record has expired |

## What remains

- A shard forgets all but its last 65,536 retired names.
- A recovery that loses a volume's creation and deletion also loses the record.
- An issuer whose clock is ahead can mint a token for the old volume that opens the new one, within that offset of the creation.
