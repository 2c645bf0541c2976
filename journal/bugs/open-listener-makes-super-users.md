# Beside listeners with logins, the clients of an open one were super users

Status: fixed, security

Fixed. Broken promises P44, P110 and P112. It was K15, a documented limit, which a tester of logins showed on real processes.

**How it showed.** A client without a login read a topic that it was denied, and made itself a user for the secured listener. A tester of the operator's tools found the reverse:
on loopback, where `allow_unauthenticated` is not set, the first documented step of securing a cluster shut all its clients out.

**Cause.** `security.allow_unauthenticated` both permitted an open port and lifted the ACLs there. Securing a running cluster relied on that, since no ACL could be made before logins were on.

**Fix.** The setting only permits the port. A stranger is unlimited only if its node has no logins, and the cluster has no ACL but allowances for `ANONYMOUS`.
Those can be made in an open cluster, and the steps now begin with them. Naming `ANONYMOUS` a super user beside an open listener, which had no effect, is refused.

At first a stored user counted too. A tester of the fix showed that `hawser user set` then shut everybody out of an open cluster, for good.

**Cost.** An upgrade step. A node whose own settings lack logins knows of the ACLs only once it has the metadata. Until then its HTTP port is open, so that an open cluster can be recovered.

**Tests.** `permission_for_an_open_port_makes_no_stranger_a_super_user` and `acls_bind_strangers_at_a_node_whose_own_settings_ask_for_no_login`.
`a_loaded_cluster_moves_to_tls_and_oauth_without_a_failed_write` follows the new steps.
