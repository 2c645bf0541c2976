# `hawser migrate` made a secured cluster's files readable by every user

Status: fixed, security

Fixed. Plain use. Found by the tester of the operator's tools, on `f8a60b92`.

**How it showed.** After the migration of a cluster with logins, its segments and metadata had mode 0644.

**Cause.** Only `hawser node` set the umask.

**Fix.** Both commands make the same call, which decides by the node's configuration. Files that were migrated earlier keep their mode, and the changelog says how to mend it.

**Test.** `a_stopped_cluster_of_either_earlier_release_is_migrated_whole` checks the mode of each new file.
