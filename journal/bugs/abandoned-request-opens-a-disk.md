# An abandoned request could open a disk or create a mirror

Status: fixed, other

Found by reading.

**How it showed.** A paused broker woke, and acted on a `POST /disks` whose client had gone.

**Cause.** That and `POST /mirrors` were not [probed](../abandoned-requests.md#the-rule), since the broker serves them itself.

**Fix.** Both always are.

**Test.** `a_paused_broker_opens_no_disk_for_a_client_that_has_gone`. The mirror's has none.
