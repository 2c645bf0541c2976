# A broker whose clocks had all stood still took a revoked user's writes

Status: fixed, security

Its reads remain a [limit of the guarantees](../../docs/internals/edge-cases.md#the-lease). What [telling a fenced broker the version of the users](thawed-broker-shows-later-records.md) has left. Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** In a test, a broker is frozen with all its clocks, as a paused virtual machine may be, and a user's loss of her rights is acknowledged. The broker thaws, hears nobody, and acknowledges her write to a partition of one replica.

That lasts until it hears a controller or a broker that it replicates with, until its wall clock is set, or for the rest of its lease of 10 s. Meanwhile she can read what it held before the freeze, and write where it is the only holder.
What it has taken for other partitions is not acknowledged, and is dropped unless it leads them again. Changes of the cluster, and commits that need another holder, go through other nodes and fail.

**Cause.** Until a message comes, its state and all its inputs are the same as if there had been no freeze. In that case it must serve her, so it does in both.

**What a fix must do.** A freeze can fall between any two steps, and leaves no trace in the broker. So no lease helps, however short. Before it acts on a request, a broker must hear from a node that would know of the change,
in answer to a message that it sent after the request came. One controller is not enough, since the active one may have been frozen on the same machine. It takes most brokers, or most controllers.

The other side cannot do it instead. The controller could acknowledge no change of users or ACLs while any broker is silent, but then one dead machine makes all such changes time out, and the frozen broker serves her all the same.

**What was tried.** A prototype held each request until most brokers had answered a later ping, or the controller a later heartbeat. Requests that came together shared a round. It ran in the simulator, for all clients, since the simulator has no logins.

- A lone write took 3.2 ms instead of 2.8, and 4 more messages among 3 brokers, or 118 among 60. So each broker's rounds cost messages in proportion to the whole cluster, for as long as it has any client.
- Nine of 565 scenario tests failed, eight of them about a broker that is cut off. Such a broker answers nothing at all, so it no longer sends its clients elsewhere: one client waited for its timeout of 30 s, instead of under 5 s.

The second could be mended with a time limit on each round. The first cannot, short of a new request to the controllers, which would put them on the path of every write. This is a judgement, and no proof that a fix is impossible:
every cluster with logins would pay on each request, to keep a user from records that she could read before the freeze, and from partitions of one holder, for at most 10 s.

**Fix.** Only the writes that no other broker would see wait for such a round: those of a user whose rights can be revoked, to a partition with one holder and a min ISR of 1, in a cluster of several brokers. They wait before the append, since a record is visible once it commits.
The round is a barrier at the controller. Once no controller has answered for 3 s, it is the brokers' reports, which they now also send on demand. Writes that wait together share a round (`broker/lone_writes.rs`).

**Cost.** Such a write takes one more round trip, waits out a failover of the controller, and waits up to 4 s when the last controller dies. Below level 6 each then waits for the next periodic reports, up to 2 s. Every other request pays a lookup of its connection.

**Tried for reads** (`9322c275`, reverted). The same round before each Fetch of such a user closed the gap: a test in which she read her old records after the thaw passed.
With one consumer of 500 records a second on a busy machine it cost no latency that we could see (a median of 1.0 ms against 1.2 and 1.4). But when the controllers stood still, that consumer stalled for 2.9 s in both runs, against 34 and 22 ms.
So every consumer with a login would wait out each failure of a controller, and each broker would ask the controller as often as it is fetched from. That is too much for records which she could have read a moment before.

**What is left.** For the rest of the lease she can read what the broker held before the freeze, all of which she could read then. A stranger in an open cluster does not wait, since every cluster of one replica would pay for that. He can still write to a topic that was deleted during the freeze.

**Tests.** `nor_does_a_thawed_broker_that_has_heard_no_other_node_take_a_revoked_users_write` was expected to fail until then. `a_lone_holder_waits_for_no_timer_whether_or_not_a_controller_answers`.
