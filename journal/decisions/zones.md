# Zones

## Problem
Release 0.3.0 had no zones. The manual told operators to number their machines so that the ring's neighbours differ in zone.
Measured on that release, with machines numbered so, one run each:

| Loss of one zone | Unreadable volumes |
| --- | --- |
| 9 machines on S3 | 0% |
| The same, after one machine had died | 11% |
| 10 machines on S3 | 27% |
| 12 machines with stores | 4.5% of 200 small volumes, and the one of 300 MB. Their objects were destroyed, and `cluster status` showed no fault |

## Decision: one rule, and a machine without a zone is its own zone
Every rule that counted servers now counts *failure domains*. A domain holds at most one voter of a voter set, and one copy of an
object. A cluster without zones runs the same code, and keeps its ring and the placement of its objects.

| Option for commits | Verdict |
| --- | --- |
| A commit also needs replies from two zones | Not built. It puts zones into the log's format and the commit path. It also halts a group whose majority is in one zone |
| **No voter set has two voters of a zone** | Chosen. Any two voters are two zones, so Raft is unchanged and a commit costs nothing more |

The assignment alone is not enough. Four membership steps of 0.3.0 broke the rule during a move from c1 to c2:

| Step | Voters | Now |
| --- | --- | --- |
| c2 was promoted while another replica was demoted | a, c1, c2: zone c commits alone | The move waits |
| A leaving leader promoted c2 before it handed over | a, b, c1, c2: the loss of c halts it | It promotes only those of other zones, and offers leadership again |
| A new leader ended a joint change with the union of both sets | The same | It keeps one per zone: itself, else a responsive one, else the assigned one |
| A demotion during a joint change kept the rest of that union | b, c1, c2 | The joint change ends first |

`cluster recover` gives the vote of one of two voters to any learner. So a group with two voters has no learner in a voter's zone.
The generated test found a hole in the first version of that rule: the learner was added during the joint phase of a demotion.

A leader whose topology lacks a responsive member takes no step, since it cannot know that member's zone.

Because a move within a zone waits while another zone is down, its target would stay unready for that long. Readiness therefore ignores
a replica whose predecessor in the zone still votes.

### The metadata group
Five voters in three zones are 2, 2 and 1. The loss and demotion of a zone with two leaves 2 and 1, where one zone commits alone.
The demotion of the single one leaves 2 and 2, which either zone's loss halts. Both could be avoided by also demoting healthy voters.
Instead the group has five replicas only with five domains. The cost: with three zones, it is as available as a shard, not more.

### The ring
Each zone's nodes are spaced evenly around the ring, and a shard takes the nearest nodes of other zones. Taking the nearest by id was
rejected by reasoning: with zones numbered in blocks, one node at each block's edge would hold all of the next block's shards.
Dead and draining nodes keep their positions, so their absence is local. From the planner, with 8 shards per node and ids in blocks:

| Zone sizes | Replicas per node, by zone | Replicas created after a death | After an addition | After the first zone's outage and return |
| --- | --- | --- | --- | --- |
| 3, 3, 3 | 24 | 44 | 22 | 0 |
| 10, 10, 10 | 24 | 44 | 22 | 0 |
| 4, 3, 3 | 16-24; 24-32; 24-32 | 35 | 71 | 11 |
| 34, 33, 33 | 16-24; 24-32; 24-32 | 35 | 550 | 73 |
| 10, 5, 2 | 8-16; 24-32; 64-72 | 25 | 86 | 44 |
| 10, 1, 1 | 8-16; 96; 96 | 9 | 21 | 8 |

An addition to unequal zones shifts that zone's positions, and moves up to a third of all replicas. A move copies no pages, and is paced.
While a zone is down, some shards get a default leader that holds no replica of them: 40 of 240 with 30 nodes. Their standby leads.

### Objects
An object's placements are the first store of each of the first three domains in its rendezvous order.

The old rule for dropping a surplus copy, "three stores that rank before me have it", no longer ends: the second store of a zone may rank
before the other zones. The new rule is that a store is no placement among itself and the three verified holders. A placement among all
holders is one in every subset, so those three never drop their copies, whatever they believe about the membership.

That proof needs agreement on zones. With five holders, two that knew the new zones and two that did not could each rely on the others, and leave one copy.
So a check names the zone that it expects, and a put counts the zone in each reply.

A store's zone is a register of its own in the gossip. In the member's entry, its announcement could have overwritten a concurrent `cluster activate`.

### Listings without a zone
Omitting a dead zone is right only if no object is wholly in it. That is false just after a cluster has gained zones, and an incomplete
listing can hide a checkpoint or a marker. So a store announces when it has found each of its objects outside its zone. Until then it counts as a domain of its own, and the listing fails.

### Fewer than three zones
The first version refused such a file everywhere. That broke scripts that run `cluster init` after each added machine. It now warns, and `serve` refuses.

### Missing objects
A sweep already lists a shard's objects, but an idle shard never sweeps. A periodic listing would cost money on every idle cluster.
So `cluster status` starts the comparison, at most once in 10 s per shard.

## Tests
| Test | Checks |
| --- | --- |
| `crates/placement/tests/zones.rs` | The planner, after each step of generated deaths, zone losses, drains and additions |
| `crates/placement/src/membership/tests.rs` | Each voter set, when any joint change may be interrupted by another leader or assignment |
| `crates/store/src/ranking.rs`, `crates/store/tests/store/zones.rs` | Repair under differing views; real stores without a zone |
| `lazypage-simulation --zones` | Partitions, crashes and wipes of a zone, often in a joint change |
| `zones/zone_loss_under_load`, `zones/existing_cluster_gains_zones`, `zones/largest_zone_is_replaced` | Real processes under write load; data of 0.3.0; a silent zone with four of six machines |

200 seeds of `pages` had 495 zone faults and no violation. With the planner's rule but not that of the membership steps, 4 of 24 seeds failed.

`morning.toml` at scale 0.02, `checked`, on six local machines, with one zone killed at second 10: every wake completed, with no violation.
The longest gap between commits was 2.6 s (one run, a busy machine, a build at `opt-level = 1`).

## Not done
- With three zones and one of them down, no drain or removal completes.
- Reads prefer a copy on their machine, but not one in their zone.
- A zone's failure at peak load has not been measured on separate machines.
