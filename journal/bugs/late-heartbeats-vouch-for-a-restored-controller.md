# Heartbeats that arrive after a controller's restore can let it fork the metadata

Open. Restored controllers begin a second history, and refuse the brokers that have the first. Those disks are left as they are.

**How it showed.** In seed 1000006300018497 on `9813981b`, the only controller was replaced by another, and then restored from a backup of before that. Every broker restarted.
The network delivered two brokers' old heartbeats to its new process. With a third broker that had seen nothing later, that made three of five, and it became active beside its successor.

**Cause.** A broker's testimony counts for a second from when it arrives, and nothing shows that it was given after the controller's start.
It takes messages that outlive the process that they were sent to. The simulator's network delivers such ones, up to 10 s late. Whether real connections can was not tried.

**Why it is open.** It was traced too late for a change to the quorum. Testimony should count only if it echoes a nonce of this run, as a controller's finding does.

**The way round.** Controllers need no backup. Empty them, as [the runbook](../../docs/runbooks/disaster.md) says.

**Test.** `the_late_word_of_brokers_that_have_restarted_since_does_not_count` is expected to fail.
