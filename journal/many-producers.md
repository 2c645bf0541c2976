# Twenty-four million producer entries

If every scanner writes to every partition, a broker with 400 copies remembers 24 million producers.

**The table.** A hash map of 96-byte entries is between 44% and 87% full, so 110 to 220 bytes each. We keep the
entries in one vector that grows by an eighth, and index it by a table of 4-byte places. Only the next sequence is
stored; each batch's own is found by counting back. The whole process measured 127 bytes an entry.

**Saving.** A copy saves only the producers that have changed, and everything once the deltas outgrow twice the
full state. At first a copy saved as soon as it was due. But when producers write everywhere, all 400 copies come due
in the same step, some megabytes each. That was reasoned, not seen: saves now share 2 MiB a tick.

**Loading** was on the broker's own thread, where it would have stopped the heartbeats. It is now on each disk's.
A restart took 1.7 s until all was in sync.

**Expiry** went by the last batch's time, so a leader whose clock jumped two days would have forgotten every live
producer. A reviewer pointed that out. It now goes by the time of the search before.

**Not settled.** While the entries were being written, p99 was 4.2 s. [Scale](../docs/scale.md) has the run. The first
version of that benchmark never finished, because its eight writers could not keep the pace that it set them.
