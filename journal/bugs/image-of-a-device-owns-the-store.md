# A cluster on images of another's devices deleted the original's objects

Status: fixed, lost data

**Found by.** The author of [the roll call](../store-ownership.md), as its limit.

**How it showed.** An image keeps inodes and birth times. One that started first stayed the owner, even beside its running original. One that was taken of a running broker was an owner too, for up to 30 s.

**Cause.** Only a later serial showed an image, and whoever saw that was taken for the copy.

**Fix.** The last sign also has the disk's path and the broker's host. A restarted broker deletes only after its predecessor would have signed again. Where two clusters have gone on from the same disks, neither deletes.

**Cost.** Signs are renewed every 10 s, with an fsync on each disk. A restarted broker's deletions wait 15 s. The operator's word is needed after half of the brokers have changed paths or hosts at once,
and in the original once a clone with its paths and hosts has used the store.

**Tests.** `an_image_that_is_mounted_elsewhere_deletes_no_object`, `an_image_that_ran_first_deletes_no_object_once_its_original_has_started`, `an_image_of_a_running_broker_waits_for_its_originals_next_sign`.
They stage an image by keeping the file's inode.
