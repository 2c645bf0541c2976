# Two disks of each broker keep the metadata, outside the journal

Date: 2027-01-08. Status: current.

**Problem.** [Every disk kept the metadata](metadata-on-every-disk.md) in its journal, as the saved state of a replica with the id 2^63. So each move cost
four fsyncs on every idle disk of the cluster, the outline repeated every byte, and at a start each disk decoded a copy of its own. A stress test showed it.

| option | |
|---|---|
| two copies, still in the journal | Only reasoned about. The other disks would have to wait for two fsyncs, and a full disk's checkpoint would still carry the copy |
| two copies in the files of producer state | Only reasoned about. The catalog holds those files' lengths, so each save would need a checkpoint or a group commit too |
| a file of its own; every write waits for the latest change | Only reasoned about. Each change anywhere in the cluster would delay every write by an fsync |
| a file of its own; a write waits only for changes that concern its broker | Used |

A write carries the position that it waited for, and not the latest in memory. So the newest copy covers every disk's position, and a recovery needs no operator
merely because a save was under way. Writes wait for *either* copy, so one hung disk holds up no other. The position that a broker reports as stored is on *both*.
Each save names its position, so a copy is decoded only when the controllers ask for it.

**Measured** on six brokers with twelve disks each, in memory, on four cores of a busy machine, once each. The later build also has the deletion of the old feature levels.

| | before | after |
|---|---|---|
| fsyncs for 40 moves on a broker that has no part in them, by `strace`, with 5,000 partitions | 1,883: about 158 on each disk | 236: 118 on each of two disks, and none on the other ten |
| bytes that it writes for one move | 110 KB | 1.3 KB |
| a restart of everything with 20,000 partitions: a broker's peak memory | 313 MiB | 205 MiB |
| its files afterwards | 670 MiB | 64 MiB |
| what its journal threads wrote | 220 MiB | 28 MiB |
| CPU of all brokers; time until in sync | 11.9 s; 6.1 s | 5.7 s; 3.4 s |

**Costs.** A failover waits for one more fsync. If both copies' disks hang together, writes after such a change wait for the stall timeout. Idle disks keep old positions,
so only all of a broker's disks together show how far it had come. An idle disk that hangs is no longer noticed at the next change of the metadata, but at its next use.
On a broker with one disk, a corrupt last save looks like a torn one, until a write has carried its position.

**Wrong guess.** That a change which is not structural could wait for the next save. Controllers need to know that a registration or the start of a move is stored,
and three stories failed. Only the log start offsets of other brokers' partitions wait now.

Another was that saves could share the journal's thread. [On slow disks that made writes four times as slow](bugs/writes-wait-for-saves-behind-group-commits.md), so they have their own.
