# A broker that is short of CPU keeps its full share, and its producers fall behind for minutes

Status: open

A stall. Found by [Tidewater on 50 machines](../where-the-time-goes.md#what-stands-in-the-way), at `02be78cc`.

**How it shows.** A tenth of the machines lost 1.5 of four cores to their hosts. They acknowledged little more than half of what the others did, and the whole fleet's p99 was 49 s.

**Cause.** Balancing takes all brokers for equally fast. The detector of slow replicas marks such a broker now and then, but without leaders it keeps up, and so gets them all back.

**Fix.** None was tried. Its share of leaders should follow what it has shown that it can take.

**Tests.** None.
