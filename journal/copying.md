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

Rebuilds reached a tenth to a fifth of the spare bandwidth, since each dozen replicas took a pass over the journal of their own.

## One pass for all

The page cache already held what a pass had read for every replica that it knew of. So the cure is for all to join at once, and to stay together:

- A replica's first cold read ends after one sweep. Later ones end after 250 ms, or eight journal files.
- A job whose chunk was short goes to the back of its disk's queue. One whose chunk was full keeps its place.
- A replica is read from its preferred leader, whose replicas lie side by side, unless that is overloaded.
- The controller gives a disk 512 small moves at once, or 2 GiB, and sorting stands back meanwhile.

We did not build chunks in proportion to each gap: they would cost sorted history as many fsyncs, for nothing.

    hawser-bench backfill rebuild --systems hawser --device cloud --calm 20 --rate 25000 --event-bytes 4096

| one run each, on four cores of a busy machine | seconds | MB/s, of 348 to spare | p99 before, during |
|---|---|---|---|
| b7e49058 | 24.4 | 54 | 40, 134 |
| without [the broker's pacer](link-pacing.md) | 18.3 | 73 | 40, 133 |
| also one pass, and [the patient governor](device-schedule.md#patience), with half as many events of 8 KiB | 8.0 | 169 | 76, 162 |

**That is 49%, so the target of 80% is still missed,** and so is that for p99. The sources were at 3,000 reads a second for the first seconds, and the targets then ended at different times.
The last two changes were not measured apart, and larger events favour that row. `breadth move` gave 1,007 and 1,339 MB/s, against 645 and 672.

On a bad day, with live writes of 65 to 80 MB/s on each volume, 1.5 GB was copied in 19 s while a reader replayed 51 MB/s. Four targets were done after about 8 s; the fifth also took the move.
On slow volumes 0.5 GB was unfinished after 20 s. Each chunk there cost a read and several writes, and small ones were not paced. Both have been changed since, and not measured.

All other runs were void, for old and new code alike: the machines were so short of cores that even the calm had a p99 of 0.3 s or more. In those, live writes often fell further behind with the new code, since backfill no longer gives way for a lack of cores.

## What is left

- Replicas larger than a segment are copied newest segment first, so those of different sizes share no pass.
- A hand-over drops the batches that its new leader has not yet received. They are answered as in doubt, with no new leader named, so the client backs off for 100 ms and asks the old one again.
  That is one cause of the stalls of over 100 ms after a broker's return. The cure is for the old leader to stop appending first.
