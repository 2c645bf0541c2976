# A broker that is short of CPU keeps its full share, and its producers fall behind for minutes

Status: fixed, other

A stall. Found by [Tidewater on 50 machines](../where-the-time-goes.md#what-stands-in-the-way), at `02be78cc`.

**How it shows.** A tenth of the machines lost 1.5 of four cores to their hosts. They acknowledged little more than half of what the others did, and the whole fleet's p99 was 49 s.

**Cause.** Balancing takes all brokers for equally fast. The detector of slow replicas marks such a broker now and then, but without leaders it keeps up, and so gets them all back.

**Fix.** It [hands leaders over](../leaders-by-capacity.md) until its queue is gone, and gets them back a few at a time.

**Tests.** `a_starved_broker_soon_leads_only_what_it_can_take_and_then_hardly_anything_changes`, `a_broker_that_can_take_half_its_leaders_keeps_its_replicas_in_sync`.
