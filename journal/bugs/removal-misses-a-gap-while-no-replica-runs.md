# `remove-broker` removes the only complete replica if no other replica runs, and the active controller has no report of their gap

Open. Lost data (P39). What is left of [a removal that ignored gaps](removal-ignores-the-gaps-of-others.md). Found by a tester of that fix.

**How it shows.** Broker 1 is down with an intact replica, broker 2 has a corrupt batch, and broker 3 had an empty disk. Brokers 2 and 3 go down too, and the active controller changes.
Until one of them has said again what it holds, `hawser remove-broker 1` succeeds without a word. The record comes back if broker 1 is started again with its disk.

**Cause.** Reports of gaps are kept only in the active controller's memory. Its successor takes a holder that is down for complete.

**What was tried.** The removal now goes by the last reports, which covers the case without a failover. To refuse whenever there are none would forbid removing one of three dead holders, so that was not done.
A fix is left to try: note in the metadata that a holder has a gap.

**Until then.** Start a partition's other brokers before you remove one, and keep the removed broker's disks until `hawser status` is healthy.

**Test.** `nor_if_the_active_controller_has_changed_since_they_went_down` in `testing/sim/tests/stories/mending.rs` is expected to fail.
