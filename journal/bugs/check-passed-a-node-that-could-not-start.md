# `hawser node --check` passed a node that could not start

Status: fixed, other

Fixed. A broken promise. The review's devices 8.

**How it showed.** A configuration that named a missing secret, password or certificate passed the check, so the upgrade runbook stopped a working node for one that exited.

**Cause.** The check only parsed the configuration.

**Fix.** It loads those files with the code that a start uses.

**Cost.** The check must be run by a user who may read them.

**Tests.** `the_check_of_a_running_nodes_configuration_reads_the_files_that_it_names`, which fails on the old binary.

**Review.** Twelve configurations were checked and then started. Bad secrets, keys and certificates were all refused. But the check passed a listener on a host that is not this machine, two listeners on one port, and
another node's or cluster's disks. It now binds a spare port at each address and reads the disks' labels, without locking them. `the_check_of_a_running_nodes_configuration_refuses_addresses_and_disks_of_others` failed before that.
It also passed a secret that only root can read, because the runbooks ran it as root. They now run it as the service's user. It cannot tell whether a port will be free, since the running node has it.

**Second review.** 21 more configurations were checked and then started. One that starts was refused: a node that had had both roles and was now only a controller. Four that exit still passed: a copied disk, one disk under two names,
a controller that gained the broker's role without moving its store, and a wildcard listener on another's port. The check now shares the start's judgement of labels, and looks for the store where a start does.
`the_check_finds_the_store_and_a_copied_disk_as_a_start_does` and a further case of the test above failed before that. No configuration that starts was refused for its listeners.
A port below 1024 still passed for a user who may not bind it, which [is fixed](check-passed-a-low-port.md).
