# A copy of a disk displaced the original, and a mistyped path became a disk

Status: fixed, other

Fixed. A stop, and a broken promise. The review's devices 8.

**How it showed.** After `hawser disk open` of a volume made from a snapshot, a topic with one replica was offline for good. The same command made a folder for a path that did not exist, and replicas were put there.

**Cause.** Nothing compared the ids of a broker's disks. Locking a folder created it.

**Fix.** A disk whose id is open already is refused before anything is written to it, and a node that is configured with both does not start. Only a folder that the configuration names is created.

**Cost.** The checkpoint is read once more when a disk is opened.

**Tests.** `a_copy_of_an_open_disk_and_a_mistyped_path_are_refused`, which fails on the old binary.

**Review.** Only read. The ids are compared under one lock, so two disks that open together cannot both pass. Whichever opens first is kept: if the original has failed,
or takes over a second to show its label at a start, the copy can be that one, and is judged like any disk that was restored from an image.
