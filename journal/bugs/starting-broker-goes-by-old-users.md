# A deleted user read records and deleted a topic at a broker that was starting

Status: fixed, security

Fixed. A breach of P44, P85 and P132 in plain use. Found by a tester of logins under faults.

**How it showed.** A user was deleted, and a broker was later restarted cleanly. An HTTP request of that user which reached it as it started was served, in four runs of four. A newer user's right password got 401.

**Cause.** The active controller sends a starting broker the last snapshot that it sent, and then up to 256 changes. The first lease runs from the process's start, so the broker vouched for that snapshot.
The Kafka port was safe, since it waits for the registration.

**Fix.** A broker has its lease only while its metadata lists this process. That metadata is newer than the start. Metadata that comes more than a lease after the start is judged in the step that brings it, where that took up to a second.

**Test.** `a_starting_broker_has_no_lease_by_a_snapshot_from_before_its_start`. The second change has no test of its own.
