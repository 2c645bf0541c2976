# A broker whose clocks have all stood still serves a revoked user until it hears another node

Status: open

A [limit of the guarantees](../../docs/guarantees.md#what-no-broker-can-cure). Security. What [telling a fenced broker the version of the users](thawed-broker-shows-later-records.md) has left. The only kind of fix, a round trip before every request, was tried and not kept. Found by a developer or a reviewer; which of them was not recorded.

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

Restart a broker, instead of resuming its machine, or have the hypervisor set its clock when it thaws.

**Tests.** `nor_does_a_thawed_broker_that_has_heard_no_other_node_take_a_revoked_users_write` is expected to fail.

**A narrower cure was weighed, and not built:** a round trip only before a lone holder appends a user's write. It must come before the append, since the record is visible once it commits. A barrier at the controller would stop such
partitions whenever the controllers are down. The brokers' reports that stand in for it begin after 3 s of silence and come once a second, so they would first need a round on demand.
