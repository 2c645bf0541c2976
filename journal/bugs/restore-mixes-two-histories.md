# After every node went back to an older image, `hawser restore` silently skips uploaded records

Open. The objects stay in the store, and the cluster's own reads are whole.

**How it showed.** Records before offset 3000 were deleted. All nodes then went back to an image that ended at 1000, and uploaded up to 4000 anew. A restore into a new cluster began at 3000, not at 1000, and reported nothing.

**Cause.** Both histories share a folder. `discover` takes the object with the greatest end, and the greatest start in any object's name, which here is the abandoned history's.
By reading, it would restore that history itself while its end is the greater.

**Why it is open.** The newest object's own start is no cure: it may be a deposed leader's late upload, and deleted records would come back. Names do not tell which history went on.
A cure would begin a new folder when a cluster finds the store ahead of it, or have the restore find both chains and ask.

**Test.** `a_restore_finds_all_that_was_uploaded_after_every_node_went_back` is expected to fail.
