# Files from before a cluster was secured stayed readable by all, and got the passwords' hashes

Status: fixed, security

Fixed. Broken promise P62. Found by a tester of the operator's tools: after the four steps, `metadata.log` had mode 0644.

**Cause.** Privacy came from the umask alone, and the controllers' logs and the brokers' journals use their files again.

**Fix.** With logins on, each file of a disk is closed to other users when it is opened. One that is never opened again keeps its mode, and has nothing from after that.

**Cost.** One `fstat` for each file that is opened.

**Test.** `acls_bind_strangers_at_a_node_whose_own_settings_ask_for_no_login`.
