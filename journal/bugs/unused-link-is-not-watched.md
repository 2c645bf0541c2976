# A broken link between two followers goes unseen, and `may-stop` allows their leader's stop

Status: open

Found by a tester. If neither of two brokers leads a partition that the other follows, their link may break while the status is Healthy. After their leader's stop, the partition has one replica in sync, and refuses writes.

**Cause.** Only a leader and its followers ping each other.

**A cure,** untried. Ping the other followers too, which adds links to every broker. No test is written.
