# A revocation was acknowledged although most brokers were cut off, and went on serving the user

Status: fixed, security

Fixed. Security. Found by reading [the fix for one cut-off broker](cut-off-broker-serves-a-revoked-user.md).

**Cause.** Brokers that hear no controller go on by their old users and ACLs if they are a majority, so that traffic survives an outage of the controllers. They cannot tell
that outage from being cut off together.

**Fix.** The controller can. It answers a change of users or ACLs only once at least half of the registered brokers have it, or are known to have ended. Every majority then includes
a broker that knows better. Until then the client gets a timeout, which says that the change may still take effect.

**Cost.** Such a change waits for one more heartbeat, which brokers send at once. A minority that is cut off is [now waited for too](revocation-acknowledged-too-soon.md).
While more than half of the brokers are down, and no active controller saw them end, every such change takes effect but times out.

**Tests.** `a_password_is_not_said_to_be_changed_while_most_brokers_are_cut_off_and_take_the_old_one` fails without the fix.

**Review.** With real processes and two of three brokers stopped, a new ACL was acknowledged at once. After the active controller had been restarted, it timed out:
which brokers have ended was not stored. That [has been fixed](ended-brokers-hold-up-access-changes.md).
