# One clock for a write

2027-01-10. Current. It replaces the rests of [threads.md](threads.md#resting-between-rounds) and [network-threads.md](network-threads.md#journals-rest-too), and narrows the zeros of [two-fsyncs.md](two-fsyncs.md#zeros-ahead).

**The problem.** A write passed four sleeping rounds and the journal's own rest, each on a clock of its own. Sealing a file held writes for six fsyncs, and the device was sent 1.8 to 3 bytes for each byte stored.

## Where the bytes went

Three brokers of four disks wrote the fleet's 30,000 events a second into new files on one loop device, on a busy machine, with no sorting. These are the bytes of `block:block_bio_queue` over 3 s, for each byte of an event on each replica. One run each.

| | journal and outline | writes with zeros ahead | metadata | all |
|---|---|---|---|---|
| ext4, before | 1.41 | 0.95 | 0.09 | 2.44 |
| **ext4** | 1.28 | 0.02 | 0.21 | 1.52 |
| ext4 without a journal, before | 1.29 | 0.85 | 0.14 | 2.28 |
| **ext4 without a journal** | 1.31 | 0.02 | 0.16 | 1.49 |
| **XFS** | 1.35 | 0.01 | 0.03 | 1.39 |

So the zeros were most of it: a group commit of up to 32 KiB wrote its file twice, to save three blocks of metadata. They are now written only while a file's writes average 12 KiB or less.
