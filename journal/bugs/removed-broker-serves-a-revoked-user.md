# A removed broker served a revoked user

Status: fixed, security

**How it showed.** A broker was cut off, and removed 2 s later. A revocation was then acknowledged at once, and the user read at that broker for 7.7 s more.

**Cause.** The controller waited only for the leases of the brokers that the metadata lists.

**Fix.** No change after a removal is in force until the removed broker's lease has run out. A controller that has applied a removal since it started also waits 12 s after it takes over, since it does not know when that broker was last heard.
Nothing is stored, so a controller that has the removal only from a snapshot does not wait. That takes a snapshot, a restart and a takeover within 12 s of the cut.

**Tests.** `nor_while_a_removed_broker_still_has_its_lease`, and `the_removal_of_a_long_dead_broker_holds_up_no_change_of_a_password`.
