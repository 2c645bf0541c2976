# A stranger read records and deleted a topic at a starting broker without logins

Status: fixed, security

Fixed. A breach of P44, P85 and P110 in plain use. Found by a tester of [the same fix for users](starting-broker-goes-by-old-users.md), which had missed strangers.

**How it showed.** One broker asked for no login, in a cluster that had ACLs. It was restarted cleanly, and HTTP requests that reached it as it started were served as a super user's, in three runs of three.

**Cause.** The ACLs on its disks bound strangers only until it had any metadata. The first that it is sent can be a snapshot from before the first ACL, and an open cluster serves strangers without a lease.

**Fix.** The disks' copy decides until the broker's first lease, which needs metadata that lists this process.

**Test.** `acls_bind_strangers_at_a_starting_broker_that_is_sent_a_snapshot_from_before_them` got 200 without the fix.
