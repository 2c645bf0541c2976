# A deleted user deleted a topic through a broker that was cut off

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [a cut-off broker](cut-off-broker-serves-a-revoked-user.md), whose author had suspected it.

**How it showed.** A broker lost its links to the controllers. A user was deleted through another broker, and then asked the first to delete a topic. The links came back after 20 s, and the topic was deleted.

**Cause.** The broker allowed the change by its old users and ACLs, and repeated it to the controllers for as long as the client's timeout.

**Fix.** Where clients log in, a broker sends a change only after a barrier has brought its metadata up to date. If that took over a second, or the controllers were already unreachable, and any user or ACL has changed
meanwhile, the change is not sent and its client gets a timeout. It covers Kafka's port and HTTP alike (`controller_link/asks.rs`).

Time for which the broker's process was paused does not count toward that second. `DeleteRecords` has [a barrier of its own](revoked-user-deletes-records.md).

**Cost.** With logins, each admin change takes one more round trip to the controller. One that waits out a failover while somebody else changes an ACL must be asked for again.

**Tests.** `a_change_that_waited_for_the_controller_is_dropped_if_rights_changed_meanwhile`, which fails if `ask` holds nothing. The case above, on real processes, lost the topic without the fix and kept it with it.

**Review.** `DeleteRecords` [still got through](revoked-user-deletes-records.md). The other admin requests were read: each takes its rights afresh after any wait for metadata.
