# A user who had been shut out deleted records through a broker that was cut off

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [admin changes at a cut-off broker](deleted-user-acts-through-a-cut-off-broker.md).

**How it showed.** In a unit test: a leader learnt that a user's ACL was gone while that user's `DeleteRecords` waited, and still proposed the deletion to the controller.

**Cause.** The request was checked once, by the ACLs that the broker had when it arrived. It was then repeated to the controller for as long as its client's timeout.

**Fix.** Where clients log in, the broker first brings its metadata up to date with a barrier, and then checks the user's rights again.

**Cost.** With logins, a `DeleteRecords` takes one more round trip to the controller.

**Tests.** `a_broker_that_has_yet_to_hear_of_a_revocation_deletes_no_records_for_that_user`, which fails without the barrier.

**Review.** With real processes, the leader was cut off from the controllers, the user's ACL or password was removed through another broker, and the user then sent the leader a `DeleteRecords`.
Once the link healed it was refused, and no record was gone. With no revocation it succeeded. Read only: a revocation after the barrier does not stop the deletion, but the two requests then overlap.
