# A mirror's password lay readable on every node's disk, also after the mirror's deletion

Status: fixed, security

Fixed where there is a node secret. Broken promises P46 and P100. It was half of K16; a tester of logins showed it, and found the rest (access 7).

**Cause.** The password and the key are part of the metadata, which is stored as it is. A deletion only appended a record.

**Fix.** From feature level 5 they are encrypted with a key that is derived from the node secret, which is on no data disk. One broker seals them anew when the level rises, or the secret's first line changes.
The removal of a mirror, which sealing anew includes, makes each controller take a snapshot and each broker save its whole copy. A controller's old log is overwritten with zeros at every snapshot.

Nodes without a node secret share nothing that their disks lack, so there is no key to use. There the secrets are stored as they are until the mirror is deleted. A cluster that links by TLS can set a secret too.

**Cost.** One field and one message, since level 5. Each snapshot writes as many zeros again, without an fsync. Sealing anew restarts the mirror's threads.
A node secret that is replaced in one step cannot open them: the mirror then says to add the old one as a second line.

**Tests.** `no_disk_shows_a_mirrors_password_which_outlasts_a_change_of_the_node_secret` and `even_without_a_node_secret_a_deleted_mirrors_password_leaves_every_file`.
