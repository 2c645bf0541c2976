# `hawser node --check` passed a node that could not start

Fixed. A broken promise. The review's devices 8.

**How it showed.** A configuration that named a missing secret, password or certificate passed the check, so the upgrade runbook stopped a working node for one that exited.

**Cause.** The check only parsed the configuration.

**Fix.** It loads those files with the code that a start uses.

**Cost.** The check must be run by a user who may read them.

**Tests.** `the_check_of_a_running_nodes_configuration_reads_the_files_that_it_names`, which fails on the old binary.
