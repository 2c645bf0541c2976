# A store that had two names was taken for its own rival, and renamed

Status: fixed, other

Fixed. A stop. It came with [the fix for a second store](late-mount-makes-a-second-store.md). Found by a tester of that fix.

**How it showed.** A node had its controller's store on its second disk, and a symbolic link to it on the first, which is the only place where `ab53891` looks. The start renamed the only store as superseded, advised deleting it,
and failed on the dangling link. Three nodes that were upgraded so stayed down until the stores were renamed back.

**Cause.** Stores were told apart by their paths.

**Fix.** The start and `hawser node --check` tell them apart by device and inode, and prefer the name that is no link (`node/src/controller_store/rivals.rs`).
The test showed that the check of labels could also lock both names at once, and refuse the store as in use. It no longer locks a store, which is locked when it is opened.

**Cost.** None.

**Tests.** `a_store_that_is_also_seen_through_a_link_is_not_its_own_rival` and `the_check_of_labels_refuses_a_disk_that_is_locked_but_not_a_store` fail without the fix.

**Review.** Three real nodes were upgraded from `ab53891` with such a link, and twice with a bind mount in its place. No store was renamed, and the cluster was healthy after the second name was taken away.
By reading, the check of labels still locked both names of a bind mount, since the first fix spared only links. That refused none of the six starts, and was fixed later.
After that fix, a node with a bind mount started 25 times of 25, as did the build from before. A second process that shares only the store is still refused, but now after it has opened its own disk.
