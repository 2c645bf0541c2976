# A password that `kafka-configs.sh` had replaced or removed still worked over HTTP

Status: fixed, security

Fixed. Broken promises P44 and P132. Found by a tester of logins (access 4).

**How it showed.** In a cluster that offers only SCRAM-SHA-512, the old password read records and deleted a topic over HTTP, and the new one got 401.

**Cause.** `hawser user set` stores a credential for both hashes, and Kafka's tools change one. SCRAM over HTTP took any hash, and Basic and PLAIN preferred SHA-256.

**Fix.** Each listener has one `Offer`, which every door passes to the one check. A password in the clear is tried against the SCRAM hashes of its listener, or else of the node.
Where no SCRAM is offered, either hash may be the one that the operator means. There a change of one removes the other, and a password must fit all that are stored.

Rejected: treating the two credentials of `hawser user set` as twins that go together. An operator who tidied away the unused SHA-256 ones would have deleted every user.

**Cost.** A user who has only a credential that is not offered can no longer use PLAIN or Basic. With both hashes offered, a wrong password is hashed twice, and each hash has its own password, as in Kafka.

**Tests.** `crates/hawser/tests/processes/security/doors.rs` tries 24 doors against seven ways of revoking, in four shapes of cluster. Also `a_password_in_the_clear_counts_only_as_far_as_its_credential_does`.
