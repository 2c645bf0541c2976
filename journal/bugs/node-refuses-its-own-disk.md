# A node with both roles now and then refused its own disk as being in use

Status: fixed, other

Fixed. A stop. Found by following the runbooks.

**How it showed.** A restarted node exited, saying of one of its disks that "it is in use". With 16 disks on a busy machine, 22 of 456 starts did.

**Cause.** A disk is locked once to check its label, and again to open it. Meanwhile the controller lists every disk in search of its store. A listing that began under the first lock
shared its descriptor, and so kept the folder locked until it had ended.

**Fix.** The end of a claim unlocks the folder, whoever else has the descriptor.

**Cost.** None.

**Tests.** `a_listing_that_is_under_way_does_not_keep_a_folder_locked` failed before the fix. After it, none of 417 such starts was refused.

**Review.** None of 389 more such starts was refused, at a load average of about 70. Read only: a claim that is refused unlocks nothing, since it has a descriptor of its own, and a claim that ends forgets the folder before it unlocks it,
so it cannot undo the next one.
