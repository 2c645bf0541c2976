# A node without logins serves strangers until it has the metadata, although the cluster has ACLs

Open. Broken promise P44. Found by a tester of [the fix for strangers](open-listener-makes-super-users.md).

**How it showed.** The first step of securing a cluster had not reached one broker. After a blackout, a stranger there read `/metrics`, opened a disk, and made the controllers go on without two brokers.

**Cause.** `User::is_unlimited` takes empty metadata for an open cluster. It cannot just refuse, since the operator of an open cluster must be able to recover it.

**Fix, not yet built.** Until a broker has registered, give the authenticator the ACLs of the copy on its disks, and serve no stranger while those are being opened.

**Test.** `acls_bind_strangers_at_an_open_node_that_has_no_metadata_yet` is expected to fail.
