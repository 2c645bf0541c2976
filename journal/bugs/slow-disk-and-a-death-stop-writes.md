# With one very slow disk, a broker's death stopped their common partitions for the whole repair grace

Status: fixed, other

A stall. Found on six machines, where each operation of one disk took 100 ms longer, and another broker lost power 34 s later. Their partitions refused writes for over two minutes, until the load ended.

**Causes.**

1. A group commit is two writes and two fsyncs, so it took 400 ms or more there, and 1.2 s with the sealing of a file. A disk that is never idle and takes over 300 ms for a small commit counts as stalled, although it keeps up with the bytes.
   A stalled disk joins no ISR, so the rule that a slow replica rejoins when it is needed did not apply.
2. Nothing was rebuilt, since both the disk and the broker were within the repair grace.
3. Found by the first test: a marked replica was not timed while it was in the ISR. So its mark lapsed after 14 s, and it was stalled again.

**Fix.** A marked disk's writes are judged on a clock that runs at a quarter of the speed, and it is timed against the leader alone if need be.
A partition that depends on a disk which has been slow or stalled for 10 s is rebuilt from it at once. The absent broker keeps its grace, so a rolling restart copies only what it shares with that disk.

On one busy machine, with small partitions, one run each: before, 8% of the writes took over 100 ms for as long as the broker was dead (the disk was stalled only now and then). Now the longest wait was 292 ms, and the twelve partitions were rebuilt within 2 s.
A large partition commits at the slow disk's pace until it has been copied.

**Wrong guess.** That it is enough to forgive a marked disk's debt at each commit. Sealing a file still made one silence of over 1.2 s.

**Left.** A partition of which two *brokers* are away waits for the grace, as they are expected back. A disk that stalls before it is marked does not stand in, so its partitions wait for the copy.

**Tests.** Those in `slow_replicas/needed.rs`.
