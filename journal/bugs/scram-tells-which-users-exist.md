# SCRAM told a stranger which users exist

Status: fixed, security

Fixed. Security. The review's K30.

**How it showed.** Two brokers gave the same salt for a real user, and different ones for a made-up name. The made-up salts also had a length of their own.

**Cause.** Each node made them up with a random key of its own, in one form.

**Fix.** The key is the cluster's secret. Clients choose their salts, each library in its own way, so there is no usual length to copy. The metadata counts the forms that real credentials have (the salt's
length and alphabet, and the iterations), and each unknown name is given one of those (`access/src/decoy.rs`). The admin's salts are made in the same way. With `PLAIN`, an unknown
name is hashed as the real ones are.

The review proposed the node secret as the key. A cluster with certificates has none, and every stranger would be handed hashes to test guesses of it against.

A stranger who asks for one name before and after its password is set still sees the salt change, since the client chose it.

**Cost.** It needs level 3, where the cluster has a secret. A node hashes the admin's password again, for some milliseconds, when a form comes or goes.

**Tests.** `a_made_up_salt_is_the_same_on_every_node_and_looks_like_a_real_one`, which fails if `following` keeps the node's own key.

**Review.** Read only.
