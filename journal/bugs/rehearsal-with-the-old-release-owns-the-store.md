# A copy of a cluster that first ran `f8a60b92` deleted the original's objects

Status: fixed, lost data

**Found by.** The tester of [the roll call](../store-ownership.md).

**How it showed.** The disks were copied with `cp -a`, started once with `f8a60b92`, and upgraded. A topic was deleted there. The original then served none of its 1,000 records.

**Cause.** The old release rewrites the disk's receipt at each start, which hid that it was a copy. A disk that did not look copied passed for an original. So did an empty one, if the store had only the old release's signs.

**Fix.** The old release made the receipt right after the first sign. A disk is an original only if the two are equally old, within 3 s and 1%. Each age is by its own clock. An empty disk is new only if the store has no sign of its broker.

**Cost.** A cluster deletes nothing after the upgrade, until the operator's word, if half of its brokers have ever had all their disks copied, or their file system keeps no birth times.
While a copy still runs `f8a60b92`, nothing stops it.

**Tests.** `a_copy_on_which_an_earlier_release_has_run_deletes_no_object`, `nor_does_a_copy_of_such_a_cluster_with_empty_brokers`.
