# Without logins and a node secret, a mirror's password and key are readable on disk

Status: not fixed

Fixed in a cluster with logins, and beyond any cure in one without. What [their encryption](mirrors-password-lies-on-every-disk.md) had left.

**Cause.** Nodes without a node secret share nothing that their disks lack. Any broker must be able to log in at the source after an unattended restart, from its disks and settings alone. So whoever has those can too.

**Fix.** A cluster with logins, whose nodes link only by TLS, refuses a new mirror's password or key until it has a node secret.

Rejected:

- A key in the metadata. It would lie beside what it encrypts.
- A key from the admin's password, or from a node's TLS key. Each is replaced in one step, after which nothing opens the secrets.
- Refusing in an open cluster too. There anybody may join as a node, and read all that the mirror has copied, so the refusal would protect little, and would end every trial of a mirror.

**Cost.** An upgrade step for clusters that link only by TLS.

**Tests.** `a_cluster_with_logins_takes_no_password_that_it_cannot_encrypt`. `no_disk_of_a_cluster_without_logins_shows_a_mirrors_password` is expected to fail.
