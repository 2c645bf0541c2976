# A mirror's revocations, and repeated ones, did not wait for the lease

Status: fixed, security

Fixed. Broken promise P85. Found by two testers (access 6, leads 6).

**How it showed.** After `mirror delete`, or a repeated `user delete` that found no such user, the user read on at a cut-off broker for 7 or 8 s.

**Cause.** The controller held only the answer to `ChangeAccess`. The commands listed first, and then sent nothing.

**Fix.** `Leases` notices every committed change of users or ACLs, whatever made it. Each request that may revoke is answered once the last such change is in force, so a repetition waits too.
A command that finds nothing to remove sends an empty change before it says so.

**Cost.** A mirror's promotion or deletion takes up to 12 s longer if a broker has just died, and rights have changed or the controller has failed over since.

**Tests.** `a_mirrors_deletion_is_answered_only_once_the_last_change_of_rights_is_in_force`, `a_repeated_deletion_of_a_user_waits_for_a_silent_brokers_lease` and `a_repeated_removal_of_an_acl_waits_for_a_silent_brokers_lease`.
