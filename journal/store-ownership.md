# Whose store is it? A roll call of signs

Date: 2027-01-09. Status: current.

A copy of a store has everything that the store has, and a copy of a cluster everything that the cluster has. So nothing that is written once
can tell them apart. Each broker renews an empty object, its *sign*, whose key has a serial, its process, and a checksum of all processes in its metadata.

| question | answer |
|---|---|
| Is this the store that the cluster shares? | Most brokers' signs have this broker's checksum, so they were made after it started. A broker that is down counts by its URL |
| May this cluster delete? | Among those brokers, the ones that go on from their last sign outnumber the ones that know themselves for copies |

A broker is a copy if the store has a later serial than its disks, or if the file with that serial has another inode or birth time. One restored or
copied disk is outvoted, and then cleared. No metadata is involved, so this works at feature level 4, and outlives the controllers' disks.

## Not chosen

These were compared by reasoning.

| option | why not |
|---|---|
| An owner object, renewed by conditional puts | Folder stores lack those. The copy would take it while the original is stopped, and stop the original's deletions |
| Taking over once the other signs are silent | The original may only be down. Waiting costs storage, and a wrong guess the only copy |
| A token in the metadata | Every salvage would forget it, and need the operator |
| Refusing a copy's uploads too | A cluster that has gone back to a backup looks the same, and its disks would fill |

## What is left

An image of a whole device equals its original until that renews its sign: at its next start, or within 30 s. If the image runs first, it is the owner.
