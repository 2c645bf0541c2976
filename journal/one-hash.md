# One keyed hash for a batch's fingerprint

2027-01-08. Current. Commits 8538ed38 and 14ea67bf.

**The problem.** Every idempotent batch was hashed with SHA-256 and with XXH64. On large batches that was 0.8 s of CPU for a GB, where
the roofline for receiving it is 0.4. [The decoder had no key](retries.md#a-keyed-fingerprint), so its hash had to resist collisions without one.

## The hash

The decoder now has the cluster's secret. The records are reduced with POLYVAL, from the `polyval` crate, and the result goes through
SipHash under the secret, as before. That is a universal hash followed by a pseudorandom function, as in AES-GCM-SIV. A client never sees
POLYVAL's output, so its best attack is still to guess one of 40 bits.

| `Submitted::check_with`, ns for a record; three runs on a busy machine | before | after |
|---|---|---|
| one record of 100 B | 572, 578, 570 | 530, 456, 414 |
| one of 1 KiB | 998, 1,044, 1,085 | 655, 641, 630 |
| 20,000 of 10 B | 74, 74, 65 | 41, 30, 30 |
| 5,000 of 100 B | 129, 128, 126 | 49, 47, 46 |
| 900 of 1 KiB | 717, 720, 733 | 223, 236, 223 |
| 3 of 300 kB | 194,000, 189,000, 188,000 | 59,000, 57,000, 69,000 |

That includes the CRC and the parsing. Nothing else was built. BLAKE3 needs no key, but gets its speed only from inputs of many kilobytes.
XXH3 with a secret promises nothing against a client who seeks a collision.

## Migrated producers

A retry must be hashed as its original was. The options:

| option | why not |
|---|---|
| compute the old hashes when a retry matches nothing | Any client could make the broker's thread decompress and hash at will |
| a migrated cluster keeps the old hashes | It would never gain |
| a bit in new producer ids | Old ids use every bit |
| **the metadata notes which ranges of ids had been given out** | Chosen. One id has one kind of fingerprint for life, so no comparison had to change |

The first controller of level 4 records `NewFingerprints`. An id of an earlier range, or one that Hawser has not issued, keeps the old
hashes and their cost. For a transactional id that lasts until it gets another producer id.

## Large frames

A large frame's buffer doubled as its bytes came, so that a claimed length cost no memory, and each doubling copied it. Now a frame of up to
1,100 KiB gets its whole size at once if its connection has already sent one of half that size. It is also decoded on the thread that read it.

    hawser-bench speed firehose --systems hawser --data /dev/shm --retention 4 --seconds 3 --warm-up 2

The three ran side by side on ten cores each of an otherwise quiet machine, and changed places. The runs are short, and the disks were in memory.

| | thousands of events a second | CPU of all nodes, µs an event | of which the network and decoding threads |
|---|---|---|---|
| before | 555, 566, 537 | 13.7, 13.3, 14.3 | 5.8, 6.2, 7.0 |
| one hash | 530, 568, 559 | 14.2, 12.9, 13.4 | 5.1, 6.0, 6.1 |
| and one buffer | 537, 598, 579 | 14.2, 12.2, 12.8 | 4.9, 5.4, 5.8 |

So the changes took 0.6 and 0.4 s a GB off those threads, on average. The first round's totals are worse, by the journal's threads, which we did not trace.
