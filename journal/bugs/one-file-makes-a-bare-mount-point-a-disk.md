# One file made a bare mount point a new disk, and `hawser init` wrote one

Status: fixed, wrong answer

Found by a tester of the operator's tools. A node restarted without its disk, and after `hawser init` founded a second cluster on the root file system, which used the offsets again.

**Cause.** Only an empty folder counted as bare, and `init` did not look.

**Fix.** A folder is bare unless it has a node's own files, and `init` refuses one. Its order also lapses after a day, so that an old image of the disk brings none back. Run as root, it gives the folders that it makes to the owner of the folder above.

**Cost.** A cluster that is first started over a day after `init` needs it again.

**Tests.** `no_order_is_given_where_a_disk_was_mounted_whatever_else_lies_there` and `an_order_lapses_and_can_be_given_again`.
