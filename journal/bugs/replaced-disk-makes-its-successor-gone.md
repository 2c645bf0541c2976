# An intact disk counted as gone if the disk that it had replaced was mounted at its path

Status: fixed, lost data

Found by a tester of [a fix that was undone](recovered-metadata-awaits-a-replaced-disk.md), on real processes.

**How it showed.** A broker's disk was replaced, and a topic was written. All nodes were killed. Two holders came back with old images, and the third with the replaced disk at the path. A leader was elected
and skipped offsets. When the right disk was mounted again, its acknowledged record was not served. That happened with and without restored controllers.

**Cause.** `attach` marked a disk as replaced when any other opened at its path, unless that one was [known from another path](swapped-mounts-pass-for-a-replaced-disk.md).
A replaced disk without replicas is forgotten, so the controller took it for new.

**Fix.** Only a disk that has never been written under any metadata replaces another. Otherwise the other stays absent.

**Cost.** If a disk's successor has been used before, elections wait for the old one until `hawser remove-disk`. So they do if restored controllers have forgotten a replacement.
That includes a disk that was mounted late, because the broker has used the bare mount point meanwhile. At first its repair waited for `controller.repair_grace` too, which [is fixed](recovered-metadata-awaits-a-replaced-disk.md).
If that restart was a blackout, their partitions are offline until `hawser remove-disk`. A replacement by an empty disk costs nothing more.

**Test.** `nor_is_a_disk_gone_when_the_one_that_it_replaced_is_mounted_at_its_path`.

**Review.** On real processes both cases keep the record, and the plain one does at feature level 2 too. Replacements by an empty disk heal unaided within two seconds, as before: live, with the broker stopped, of all its disks,
with the controllers down or failing over, with the broker or all nodes killed as the disk opens, and after a blackout. The cost also falls on a disk that was mounted late. The bare mount point has been used, so after a restart with
the right disk its replicas are rebuilt only after `controller.repair_grace`, and after a blackout their partitions wait for `hawser remove-disk`. If the path then became unreadable, that command was refused, because two missing disks had the path.
An empty disk there ended the wait.
