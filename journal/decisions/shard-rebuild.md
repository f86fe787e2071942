# Rebuilding from object storage

## Problem

After all nodes of a shard are lost, object storage still holds a checkpoint and its layers. A new cluster must
recover them, and devices must never see other bytes under an LSN that they know.

Designing this exposed a worse case. A new cluster that is pointed at old storage starts at term 1 with an empty
state. It would reuse object names, and its first sweep would delete the lost cluster's data as orphans: the
natural first step of a recovery would destroy the only copy.

## Options

- **A random prefix for each cluster, and a rebuild that copies** (export, then import). Safe and simple, but it
  rewrites every page, needs twice the space, and drops the outcome records that keep a queued write from
  applying twice. Not built.
- **Generations in the object name** (chosen). The first leader lists the shard's objects once and logs a
  generation above all that it finds. Sweeps skip earlier generations. A rebuild logs each volume's manifest
  under a new id, and only then takes ownership of the old generation. No page is copied, and a failed rebuild has
  deleted nothing. The cost is one listing when a shard is created.

New ids are derived from the old id and the generation, so a repeated rebuild adopts nothing twice.

## What is lost

Everything after the last checkpoint: at most 30 s of a normal shard, and 16 MiB of log of a busy one. Flush
objects after the checkpoint could recover part of that, but they name no volume, and the gain is under 20 s in a
disaster that already loses acknowledged commits. Not done.

## Forcing a shard on after a lost majority

A forced replica may lack acknowledged commits, so its first command gives every volume a new id, as a rebuild
does. The danger is its sweep: a replica that lagged does not know the newer layers, and would delete them.

The first guard written refused to sweep if a referenced object was missing. It was removed, because it covered
the wrong case. Sweeps delete old checkpoints before layers, so a replica that can load its checkpoint has all of
its layers. The harmful replica is one with *no* checkpoint: it refers to nothing, so nothing is missing, and it
would delete everything. Forcing such a replica has to be refused instead.

## An empty report after a leader change

The end-to-end test once got a report with no volumes. The logs showed leadership transfers during the call. A retry after the adoption
finds nothing left to adopt, and it reported that; a unit test even expected this of a repeated call. An operator would not have
learnt what was lost. The report is now part of the command that ends the rebuild, and a repeated call returns it.
