# Whose store is it? A roll call of signs

Date: 2027-01-09. Status: current.

A copy of a store has everything that the store has, and a copy of a cluster everything that the cluster has. So nothing that is written once
can tell them apart. Each broker renews an empty object, its *sign*, every 10 s. Its key has a serial, its process, and a checksum of all processes in its metadata.

| question | answer |
|---|---|
| Is this the store that the cluster shares? | Most brokers' signs have this broker's checksum, so they were made after it started. A broker that is down counts by its URL |
| May this cluster delete? | Among those brokers, the heirs of their last signs outnumber those that may be copies |
| Whose doing is this manifest? | A process whose cluster may not delete leaves a mark before its first write, and each head names its process. The marks go once those disks are cleared |

| a broker is no heir if | which catches |
|---|---|
| The file with its last serial has another inode, birth time, path or host | Copies of files, and images that are mounted elsewhere |
| Its disks are empty, and its cluster was in the store before | Copies with emptied or new brokers. It has no vote |
| The store has a later serial than its disks | Backups and older images |
| Its predecessor signs again. It deletes nothing in its first 15 s | Fresh images of a running broker |
| Another process has gone on from the same disks, and its cluster did not clear it. Then neither is an heir | An image that ran before its original did |
| An earlier release's receipt was born later than the first sign, by the store's own clock | Copies of `f8a60b92`'s disks, which have no serial |

One restored or copied disk is outvoted, and then cleared. No metadata is involved, so this works at feature level 4, and outlives the controllers' disks.

## Not chosen

These were compared by reasoning.

| option | why not |
|---|---|
| An owner object, renewed by conditional puts | Folder stores lack those. The copy would take it while the original is stopped |
| Taking over once the other signs are silent | The original may only be down. Waiting costs storage, and a wrong guess the only copy |
| A token in the metadata | Every salvage would forget it, and need the operator |
| Refusing a copy's uploads too | A cluster that has gone back to a backup looks the same, and its disks would fill |
| The operator's word after every upgrade or full restart | It needs no evidence. But a word that is routine ends up in the scripts that a rehearsal runs too |

## Wrong guesses

- The first design took an earlier release's disks for originals unless they looked copied, and so gave them no vote either. That caused
  [a loss](bugs/rehearsal-with-the-old-release-owns-the-store.md) and [a stall](bugs/changed-disks-stop-the-deletion-of-objects.md). They now need proof, and then count fully.
- A broker with a new id passed for an original, so a copy only had to replace its brokers.
- It took whichever was behind for the copy. That shows only that there are two.

## What is left

[A clone of whole machines](bugs/clone-owns-the-store-of-a-stopped-cluster.md) passes for its original until that runs.

## Checked

| on | what held |
|---|---|
| `f4eca870` | The checker's 12 tiered scenarios, and five others with `+tiered`, on seed 562160087 |
| `cff2664e` | The seeded test on seeds 7000 to 7049, in a folder and in MinIO. Seed 7002 had failed before: the cluster went back to its backup while a purge waited out the first 15 s. That [is fixed](bugs/forgotten-purge-leaves-a-namesake.md) |

The script of a lost log start deletes objects while most brokers are down, which no longer happens. [Patched](results/lost-log-start-needs-the-old-release.patch) so that `f8a60b92` sets the scene, it holds, and still fails on that release.

## Leads that were followed

- A starting broker cannot upload or delete by its old metadata: each change to the store needs a roll call, and that needs metadata which lists its own process.
  A leader was killed, uploads and retention were turned off, and it was started with the controller paused. No object came or went.
- The message for a store that lacks the cluster's uploads advised DeleteRecords, which is wrong while a store is being copied. It now says so.
