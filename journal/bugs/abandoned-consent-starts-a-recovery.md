# An abandoned `hawser controller recover` could still start a recovery

Status: fixed, other

Fixed. Found by reading the guards against late admin requests.

**How it showed.** A consent lay in a paused broker's socket after its command had ended. The broker passed it on when it woke, although the operator might have chosen to wait for the missing nodes.

**Cause.** Late changes are judged by the active controller, and a consent goes to controllers of which none is active.

**Fix.** The broker first [probes the connection](../abandoned-requests.md), as for `POST /disks`.

**Test.** `a_paused_broker_passes_on_no_consent_to_a_recovery_for_a_client_that_has_gone`.
