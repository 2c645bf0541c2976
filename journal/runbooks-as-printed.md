# The runbooks, run as they are printed

2027-01-09. Current.

[`walk.py`](results/runbooks-as-printed/walk.py) cuts the blocks of commands out of the pages, and runs them on four machines made of namespaces, with logins on and a producer writing. `dpkg`, `runuser` and ext4 are real.
A script stands in for systemd. Only devices, node ids and paths are substituted. It is not part of CI.

It covers deploying; a rolling upgrade from `f8a60b92`, back, and forward again to level 5; adding, replacing, mounting late and retiring a disk; a full stop with `resume`; a controller's new address;
replacing, adding and retiring a node; a new node secret; a move to TLS, without the producer; and a controller's backup, restored with and without the brokers' copies. Every line that was produced is then read once.

| what was wrong | now |
|---|---|
| [The rolling upgrade](bugs/rolling-upgrade-fails-as-written.md) | It installs the package |
| After a late mount over a used mount point, `disk.md` said to wait until the status is healthy. It never is, since the hidden folder stays a failed disk | The page always drains that folder |
| If `mount` failed, the next line gave the bare mount point to the node, which then [takes it for a disk](bugs/bare-mount-point-passes-for-a-new-disk.md) | `&&` |
| No page had the backup of P74 | `controller.md` has it |

A node cannot report its readiness to a `NOTIFY_SOCKET` in the abstract namespace, and warns. The stand-in first used one. systemd gives its services a path.

Not run: `migration.md`, `object-store.md` and `transactions.md`, whose commands have process tests; the migration from levels 2 and 3; and anything under systemd, a container engine or Kubernetes.
