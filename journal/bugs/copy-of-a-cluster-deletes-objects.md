# A copy of a cluster deleted the original's objects

Status: fixed, lost data

**Found by.** The manual warned of it, and a tester wrote the script.

**How it showed.** A topic was deleted in a cluster that ran on copies of the disks. The original then served none of its 1,000 records.

**Cause.** Both have one id, and nothing in the store said who may delete.

**Fix.** Each broker [renews a sign](../store-ownership.md) in the store, whose serial its disks note first. It knows itself for a copy by a later sign, or because its note is no longer the same file. A cluster of such brokers uploads, but deletes nothing until the operator says that it is alone. A second tester got past that with empty brokers, and with copies of an earlier release's disks. Now an empty broker that finds a sign under its id needs another to vouch for it, and a receipt that was born after it was written is a copy.

**Cost.** A cluster that has gone back to a backup needs that word too. Each broker makes three requests and one fsync on each disk every 10 s. [Images](image-of-a-device-owns-the-store.md) and [an earlier release's disks](rehearsal-with-the-old-release-owns-the-store.md) needed more.

**Tests.** `nor_does_a_copy_with_empty_brokers_or_with_the_disks_of_an_earlier_release`, `a_copy_of_a_cluster_deletes_no_object_until_it_is_told_that_it_is_alone`, `a_cluster_whose_disks_are_replaced_by_copies_one_by_one_still_deletes`.
