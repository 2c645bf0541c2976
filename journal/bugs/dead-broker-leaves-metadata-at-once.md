# A broker's restart or death can hang librdkafka's transactions and consumers

Open. A stall. The review's K17, R1 and clients 3.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A broker that is down leaves the Metadata answer at once, which sets off two faults in that client.

**Fix.** None has been tried yet.

**Tests.** [`transaction_hangs_at_graceful_restart`](../../testing/known-bugs/scripts/transaction_hangs_at_graceful_restart.py) and [`librdkafka_deadlocks_when_two_leaders_die`](../../testing/known-bugs/scripts/librdkafka_deadlocks_when_two_leaders_die.py) are expected to fail.
