# Unsorted history is read in sweeps

2027-01-08. Current. It lifts the chief cost of [writing a batch only once](log-structured.md).

## The problem

A busy disk never sorts its journal, so a replica's small batches lie among all the others'. Each took a read of the device, and a group replayed a topic at 7% of a cloud volume's bandwidth.
Two squares came with that. A Fetch charged each partition on disk its whole limit, so it served 16, and looked over all the rest again. And each lookup of a replica read a journal index's whole directory.

## The roofline

A cloud volume gives 125 MiB and 3,000 operations a second, so a read must have 42 KiB to use it all. The fleet's runs have 1 to 3 KiB.
Reading the journal straight through does not do either: consumers read only leaders, which are a third of it. That caps them at 33%.
With the leaders side by side the cap is about 89%, since a batch of 1 KiB has a frame, and a read is of whole pages.

## The design

- **A disk gets all of a Fetch's reads at once, with one limit.** Only the disk knows how many bytes a range has.
- **A sweep** lists their runs from the indexes, reads neighbours together, and hands each run to its walk. The walk is unchanged, and verifies all as before. So a mistake in a sweep costs only time.
- **The page cache is the shared buffer.** The first member of a group to reach 4 MiB of the journal has the kernel read it for all replicas that are being read nearby.
- **Those ahead wait for those behind.** A quiet partition's megabyte spans a hundred times more journal than a busy one's. So it is passed over while it leads, as long as the reader of the one behind moves on.
- **A group commit is ordered** by preferred leader, topic and copyset, and every other one in reverse, so that two commits' leaders take one read.
- **Backfill's reads stay on from sweep to sweep** until they are full, so that a target does not fsync a few kilobytes at a time.

| Not built | Why |
|---|---|
| Estimate a range's bytes in the broker | A consumer that lags far would still get 16 partitions, which share too little |
| A cache of our own, with direct reads | It needs a fixed size for each disk, and threads of its own to keep reads in flight. Hints to the kernel need neither |
| Sort when somebody reads | It costs the same reads, and a write, on a device that has no bandwidth for sorting |
| Send consumers to one follower for all of a disk | Only some clients follow that, and two thirds of the disks would stand idle |

## Wrong guesses

- **That a hint holds.** With the page cache emptied each second, a slow disk gave 2.5%: each run of an evicted stretch took a read of its own, which was so slow that the next was evicted too. Asking again after a slow read made that 19 to 23%.
- **That a group keeps together by itself,** since those behind read from the cache. The member with the busiest partition got a megabyte for each 200 ms sweep of the others. With short sweeps while one straggles, the same run gave 68 to 71%.
- **That a lead can be counted in steps that have runs.** It then grew with each Fetch. It is measured in the journal.

## What is left

One quiet partition that is read alone still gets 3 to 4% of a cloud volume: its bytes are a thousandth of the journal. So does a consumer whose partitions are each over 16 files apart.
