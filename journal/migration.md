# One format, and a migration

## The problem

The server read feature levels 2 and 3: 23 constants, 114 marks in schemas, two layouts of frames, and about 50 comparisons of the level. Most of those kept a known bug running.
An upgraded cluster stayed at level 2, where offsets were reused and one user could fence another's producer, until an operator raised it. Every new disk was born with frames that a client could forge.

The server now knows only level 4, and `hawser migrate` converts a stopped node. It costs one full stop.

## Options

| for a broker's disk | why, or why not |
|---|---|
| Keep the files of level 3, and rewrite only the checkpoint | Each frame states its level, so the server would read level 3 for ever. Level 2 needs the copy anyway, and one disk can have both |
| Freeze the old storage crate inside the tool | 13,800 lines. Its recovery writes, and searches behind damage |
| Replay everything through `Disk`'s commands | It writes each batch twice, and advances the count of writes by which the controller knows an old disk |
| **A small reader, and `storage/import.rs`** | Chosen. Each batch is read and written once, by the server's own writers, so the journal's layout could be redesigned meanwhile |

The plan of the copy takes the place of both checkpoints. A file beside them would have let the earlier release start between two attempts, on a disk that had lost files or behind the plan's back.

**Encoded values** are rewritten as CBOR trees by the current schemas, so a removed field needs no code. The old golden files have a sample of every field and variant, and a test converts them all.
One value needed more than was expected: a producer state has checksums of its archive's index pages, and those cover the byte with the level.

**The coordinators' records are not rewritten.** The first idea was to restamp their `hawser` header. But a disk of level 2 does not know its topics' names, and a user's copy of `__consumer_offsets` has
the same header. So a value in a batch is read at any earlier level. Replicas stay identical, since no batch changes.

**Three readings of old data stay in the server,** because no conversion is right. An ACL under a certificate's former spelling does not say which string types the certificate uses, so a converted denial could miss it.
A fingerprint without a key cannot be made again once its batch is deleted. A Bloom filter of expired producers cannot be listed.

**An open transaction in a partition that has ever skipped is aborted.** A skip now counts as a possible loss, and an old transaction's record does not say whether it added the partition before or after.
Dropping old skips would let a replica that missed one use its offsets again, and marking them as harmless would let a transaction commit without records that a skip did lose. So the upgrade steps stop those producers first.

## Damage

The reader takes a frame only where an intact header, an outline or the checkpoint says that one begins. That ends [the forgery at level 2](bugs/record-of-level-2-passes-for-frames-behind-damage.md).
The price is that a destroyed header costs the rest of its file, even at level 3, where a search would be safe, and even if the damage had been repaired. In the journal after the checkpoint it costs the later files too.
Those records come from other replicas, and the files are kept. Reading on in later files would have needed a second copy of recovery's rules for a broken journal, about 300 lines.

## What was run

Four brokers with two disks each and three controllers, on one machine's tmpfs, took 720-byte records in 48 partitions from librdkafka. A broker was killed and restarted, another was being drained, and then all nodes were killed.
Each node's migration was killed three times at a random moment before it was left to finish.

| release | on the disks | acknowledged records, all found at their offsets | idempotent producers, of which every 37th retried | all seven nodes, one after another |
|---|---|---|---|---|
| `ab53891` | 1.1 GB | 296,932 | 2,000 | 2.7 s |
| `5c5b1b09` | 1.3 GB | 290,846 | 12,000, with 100 KiB of memory for them | 3.2 s |

The drain went on, and `hawser verify` found the replicas identical. A node with both roles and 342 MB of unsorted journal was migrated with 14 MB free, across a kill.
No real device and no large disk was measured.
