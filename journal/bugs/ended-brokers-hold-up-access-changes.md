# Changes of users and ACLs timed out while most brokers were down, once the active controller had changed

Status: fixed, other

Fixed. A stall. It was the cost of [a fix](most-brokers-miss-a-revocation.md). Found by a developer or a reviewer; which of them was not recorded.

**How it showed.** Two of three brokers were killed, and a password's change was acknowledged. After a restart of the controller, the same change took effect but timed out.

**Cause.** The answer waits until no majority of the brokers can be going by the old users. Which brokers had ended was known only to the controller that saw it.

**Fix.** The metadata log notes which process has ended, and withdraws the note if that process is heard again.

Brokers that lost power, or ended while no controller was active, still hold up the answer if they are a majority. They look the same as brokers that are cut off and still serve.
Starting enough of them, or `hawser remove-broker`, ends that wait.

**Cost.** A new note in the controllers' log, at level 3.

**Tests.** `a_restarted_controller_knows_that_most_brokers_have_ended` was expected to fail before the fix. `but_not_if_they_have_been_heard_since` shows that the note is withdrawn.

**Review.** Read, and nothing was found.
