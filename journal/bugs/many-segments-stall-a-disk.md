# Millions of segments stalled a healthy disk at every checkpoint

Status: fixed, other

Fixed. A stall. The review's storage 6.

**How it showed.** A topic with `segment.ms=1` and 30,000 partitions made three million segments in two minutes. The checkpoint grew to 380 MiB, and another topic's writes took 1.5 s at each one.

**Cause.** Nothing bounded the catalog, and it is encoded under the disk's lock.

**Fix.** A segment always took what arrived within a second, up to 32 KiB. Both now double for each 20,000 segments on the disk, so that their number grows only with the logarithm of time and size.
A replica with under half of the disk's average number keeps its topic's limits. The catalog is still encoded under the lock.

**Cost.** On a disk with very many segments, records expire later than `segment.ms` allows: by 32 s with 100,000, and by 17 minutes with 200,000.

**Tests.** `a_topic_with_tiny_segments_does_not_make_the_checkpoint_grow_without_bound` fails without the fix. The review's script passes.

**Review.** The script was run again and holds: the other topic's slowest write took 0.13 s. The code was not read.
