# Changes of users and ACLs time out while most brokers are down, once the active controller has changed

Open. A stall. The cost of [a fix](most-brokers-miss-a-revocation.md).

**How it showed.** Two of three brokers are killed, and a password's change is acknowledged. After a restart of the controller, the same change takes effect but times out.

**Cause.** The answer waits until no majority of the brokers can be going by the old users. Which brokers have ended is known only to the controller that saw it.

**Fix.** None yet. The metadata log would have to note each end. That cannot help with brokers that lost power or ended unseen, since those look the same as brokers that are cut off and still serve.
Starting enough of them, or `hawser remove-broker`, ends the wait.

**Tests.** `a_restarted_controller_knows_that_most_brokers_have_ended` is expected to fail.
