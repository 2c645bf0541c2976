# `--node-secret-file` refused the file of a node whose secret is being changed

Status: fixed, other

Found by reading.

**Cause.** The command line read it as a password, which may have only one line. Nodes take a line for each secret.

**Test.** `an_open_cluster_is_recovered_only_by_one_who_has_its_node_secret` has two lines.
