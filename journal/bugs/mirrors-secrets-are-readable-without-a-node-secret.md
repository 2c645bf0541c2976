# Without a node secret, a mirror's password and key are readable on disk

Open. What [their encryption](mirrors-password-lies-on-every-disk.md) has left.

**Cause.** Such nodes share nothing that their disks lack, so there is no key to use.
`even_without_a_node_secret_a_deleted_mirrors_password_leaves_every_file` finds the password before the deletion.

**Test.** None that is expected to fail yet.
