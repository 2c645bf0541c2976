# Without a node secret, a mirror's password and key were readable on disk

Status: fixed, security

What [their encryption](mirrors-password-lies-on-every-disk.md) had left.

**Cause.** Nodes without a node secret share nothing that their disks lack, so there is no key to encrypt with. A cluster without logins then stored them as they were. We had argued that anybody may read such a cluster anyway. But the password is another cluster's.

Reading the code showed two more ways. While `node_secret_optional` was on, new secrets were stored in the clear, and sealed ones were *unsealed*. And a key that was in the certificate's file, which is the default of `--from-tls-key`, was stored twice: sealed as the key, and in the clear as part of the certificate.

**Fix.** A password or key is refused unless every node must have the node secret. None is ever unsealed. Keys are taken out of the certificates' files, also of stored mirrors.
A secret that an earlier release stored in the clear still works. `mirror status` says so, and it is sealed once there is a node secret.

Rejected:

- A key in the metadata. It would lie beside what it encrypts.
- A key from the admin's password, or from a node's TLS key. Each is replaced in one step, after which nothing opens the secrets.

**Cost.** A trial of a mirror from a source with logins needs one more setting. The node secret cannot be taken away while a mirror has a password.

**Tests.** `no_disk_of_a_cluster_without_logins_shows_a_mirrors_password`, `a_password_that_was_stored_in_the_clear_is_sealed_once_there_is_a_node_secret`, `a_key_in_a_file_of_certificates_is_stored_only_sealed`, `while_the_node_secret_is_optional_no_key_is_taken_or_unsealed`.
