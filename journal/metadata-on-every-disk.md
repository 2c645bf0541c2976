# Every broker's disk keeps the metadata

Date: 2027-01-05. Status: where the copy lies is superseded by [metadata-on-two-disks.md](metadata-on-two-disks.md).

**Problem.** A disk knew only *how far* the metadata had gone. So once the controllers had lost it, intact records were stranded, or deleted for not being listed.

| option | |
|---|---|
| a description of each replica: its topic, configs, peers and epoch | Only reasoned about. Thousands of descriptions of different ages must be merged, a deleted topic cannot be told from a forgotten one, and users and ACLs are still lost |
| the whole metadata on every disk | Used. A salvage already took the metadata from a broker's memory, and now takes it from a disk in the same way |

[salvage.md](salvage.md) rejected this for its size and for a sync before every failover. Neither is needed. A disk is given the whole once, and then
deltas, until those have outgrown it. They ride in the disk's next write, so no record is durable before the metadata that it rests on. Only a structural
change is worth a write of its own. Storage keeps them as it keeps producer state, so its format did not change.

## Branches

Restored controllers cannot know that they were restored, and may go on before a witness reaches them. The log then has two branches.

- **Positions must not repeat.** The first term after a restart of the quorum is drawn at random, and the metadata lists where each of its terms ended.
  So one version knows whether it descends from another (`model/metadata/cluster/history.rs`).
- **Each disk is judged by itself,** whenever it opens (`controller/witnesses.rs`). If it is of a lost branch, the controllers halt and salvage.
- **A branch of mere failovers gives way** to the other (`controller/image/salvage/branches.rs`). Its epochs are skipped, its registrations
  kept, and if it may have committed records, only its holders stay holders.
- **Two branches with structural changes are not merged.** They may have given one id to two topics, and one epoch to two leaders. The disks of one
  are refused. To make that rare, two controllers no longer go on with a single witness, and after a restart clients' changes wait for half of the brokers' disks (`controller/first_disks.rs`).
- **Absence deletes nothing.** A replica is deleted only if this branch gave out its id. A salvage records the ids that it skips.

## Founding

A flag that allows founding would have to be in the first start's file, and would then still be there when the disks are lost. So the word to found
a cluster comes from a broker that has opened its disks and found them new. Controllers that are started before any broker are ready, and wait.
