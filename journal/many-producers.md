# Twenty-four million producer entries

Date: 2027-01-04. Status: current, with the changes in [producer-sequences.md](producer-sequences.md) and [jump-in-pieces.md](jump-in-pieces.md). First written with the code of commit d3bcaf0.
The command lines behind its figures were not recorded.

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

## The p99 of 4.2 s

We had blamed either saving or the VM. But with that benchmark's tiny events, no copy ever came due for a save. It was
the table: producers that write everywhere make all 400 tables grow in the same step, each copying megabytes. That was found
by reading, and borne out by changing it. The benchmark now has events of 250 bytes, so that copies do save, and it keeps
writing while a broker is killed and started again.

The table is now made of pages, and indexed by linear hashing, so each new entry costs the same. Only reasoned about: a B-tree
takes too much memory, and the shards of a sharded map would all fill at nearly the same moment.

Single runs on 8-core VMs, at 100,000 batches a second. Only the first two rows ran at the same time.

| | p99 while the tables grow, ms | bytes an entry | in sync after a restart |
|---|---|---|---|
| one vector and a hash index | 1,997 | 124 | 8.3 s; in another run, not within 60 s |
| pages and linear hashing; jumps by changes | 192 | 130 | 3.1 s |
| links apart from entries | 449, on a slower host | 121 | 8.4 s |
| saves rationed across ticks | 276 | 120 | 4.3 s |
| only 1,000 producers, beside the third row | 957 | | 3.7 s |

The 130 bytes were the allocator rounding a page of 26,624 bytes up. The last row shows that three brokers on one VM are near
its limit at this rate, crowd or no crowd. At 30,000 a second the two are alike: an entry took 118 bytes, a leader's death cost at most 531 ms, and the broker served again 2 s after its start.

**Saving, again.** 2 MiB a tick was too much. Steps of 25 to 60 ms came in runs, whenever the copies saved in full. The ration
is now 512 KiB, and a large save is paid for over the following ticks. One save is still one step, of tens of milliseconds.

## A broker that never caught up

After a restart under load, each of the 400 copies must jump, and each was sent its whole table of 2 MB. In one run none was in sync
a minute later. Our explanation, from the code: a copy that had jumped queued behind the others' tables, fell out of the leader's
memory meanwhile, and had to jump again.

Jumps now have a queue of their own, served last and rationed. And a follower that has a ledger is sent only the producers that
have written since, unless one of those may have been forgotten meanwhile.
