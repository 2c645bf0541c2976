# A move of a leader doubled the records of producers without idempotence

Status: fixed, wrong answer

**How it showed.** librdkafka's default producer had 11 to 30 of about 8,000 records stored twice while replicas moved between their brokers' disks, with no fault. Kafka doubled none.

**Cause.** The change that ends a move elects the successor and deletes the former leader's replica at once. Its last writes were answered as in doubt, though most were stored.
The first guess was that only a successor on the same broker was left out of the [orderly hand-over](returned-broker-stalls-writes.md). A story showed the same for a move to another broker.
A stopping broker had a fault of its own: it leaves the ISR in the election, so its successor did not wait for its last batches.

**Fix.** It is the leader that proposes the end of a move. If that drops its own replica, it first stops taking batches, and proposes once its last is committed. A batch that comes meanwhile is not appended.
Its refusal waits up to 100 ms, so that it can name the successor, even on the same broker. After 1 s without an end, the leader takes batches again. A successor now waits for a stopping leader too.

**Not built.** The deleted replica could linger and follow its successor until its writes are decided. That needs a follower which is in no metadata, on the leader's side too.

**What was left.** The timers [doubled records where commits were slow](slow-hand-over-doubles-records.md), and the refusals [harmed clients in a move between disks](move-between-disks-harms-clients.md).

**Tests.** In `hand_overs.rs`: the three that end in `leaves_no_write_in_doubt`, and `what_a_stopping_leader_appends_before_it_hears_of_its_successor_is_acknowledged`.
