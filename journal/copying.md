# Copying from every holder, within a window for each disk

Date: 2027-01-08. Status: current. Measured with `hawser-bench backfill`.

## The problem

A move copied 110 MB/s where Kafka copied 305, and a dead broker with twelve disks was rebuilt no faster than one with one. Each stage allowed one thing at a time:

| stage | before | now |
|---|---|---|
| a replica | one request, to one source | up to four *lanes*, each with a window of the gap and a source |
| a target disk | three replicas | twelve chunks' worth of bytes, of any number of replicas |
| a source | eight reads for the whole broker; a request that waited 2 s was refused | twelve chunks' worth for each disk; the requester is told to wait |
| a fill | an fsync for each MiB, one of the folder for each file, and a group commit between any two chunks | direct writes; an fsync for each file, and one of the folder, in a group of 16 MiB |
| the controller | eight moves a broker; 32 MiB counted like a terabyte | 48 a broker; a replica counts by its size, so a disk takes 128 tiny ones |
| leaderships | 8 each 250 ms, after 10 s | 512 each 100 ms, after 5 s |

The roofline is the spare write bandwidth of the targets, unless history is unsorted. A source then gives the greater of its reads a second times the size of a run
(3,000 × 8 KB on a cloud volume), and its bandwidth times the share of its journal that is being asked for.

## Choices

- **Lanes, not stripes.** Striping one window over the sources needs the chunks put back in order, stalls all of it for one slow source, and costs each request a bisection of the source's file.
  A lane keeps its source's cursor, and a free lane takes half of the largest. It costs a few more segments. We did not build stripes.
- **Blocks are not shipped as they are.** A frame's tag depends on its disk's key and its position, so the target must write new headers anyway. A byte is copied once in the target's memory, and no longer into the page cache.
- **Direct writes, not a late fsync of buffered ones.** Those would reach the device in one burst, ahead of live writes.
- **Compacted replicas keep one lane,** and store one chunk at a time. A chunk can make such a log discard records, which cancels the fills before it although they are reported as stored.

## What went wrong

- **A window floods a narrow link.** With 10 MB/s to spare beyond 50, the simulator's move took 13 to 20, its replica fell behind the live writes, and thousands of those timed out.
  One chunk at a time had been a second, unnoticed limit. A disk now falls back to that while pings show a queue. Judging the queue by the least round trip of the last 100 to 400 ms gave only 3 to 5 MB/s.
- **Round robin left the largest replicas for last,** to be read alone from an unsorted journal at 1 MB/s. Replicas that have begun now take every second turn.
- The simulator's model disk passed a whole chunk ahead of live writes, which storage never did. With a window that mattered, so it now passes a batch at a time.

## Measurements

Six brokers and the generator shared four cores of an overloaded machine, with disks in memory or on capped loop devices. Each figure is one run, so only large differences mean anything.
*Before* is 3b39e540. *Now* also has the [device's scheduler](device-schedule.md) and shared sweeps of the journal, unless a row says otherwise.

| | before | now |
|---|---|---|
| the simulator's move of 13 GB, disks of 1,000 MB/s, in MB/s | | 812; 395 under the old pacer |
| the same with 20 MB/s of disk to spare, and with 10 of link | | 19, and 8.8 |
| a move of 2 GB in memory, in MB/s | 348 | 600, 443, and once unfinished after 9 s. With everything but lanes: unfinished after 8 s |
| a move of 1.7 GB, with lanes and groups but the old pacers | 539 | 495: the pacer was the limit |
| a rebuild of 0.5 GB, mostly unsorted, cloud volumes, in seconds | 11.6 | 15.3 with the old pacers and no sweeps; 13.0 with both; 9.7 once begun replicas took every second turn, and halves were smaller |
| the same with 0.35 GB | unfinished after 17 | 7.9 |
| filling a new broker with 0.7 GB, cloud volumes | unfinished after 25 | 14.5, which is 36% of the spare bandwidth. For four seconds it wrote at the cap |
| a rebuild of 0.2 GB, unsorted, slow disks | | unfinished after 25 |
| a returned broker leads its 133 partitions after, in seconds | 13.8 | 5.1 |

**The target of 80% of the spare bandwidth is missed.** Rebuilds reached a tenth. Their sources were at their cap of 3,000 reads a second, since the replicas that waited together were too small a part of each journal
for a sweep. Asking for less of each replica, and so for more of them at once, is the next thing to try. The first three seconds go to the pacers' ramps.
On busy cores the pacers take delays for a full link or device, and a move can be [far slower than before](bugs/busy-cores-slow-a-move.md). Kafka, fast devices and quiet machines were not measured.
