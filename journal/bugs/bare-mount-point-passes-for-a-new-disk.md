# A bare mount point that the node may write to passes for a new disk

Open. It breaks P56, and loses nothing. Found by reading the manual against the promises, where it stood as a limit.

**How it shows.** A node starts before a disk is mounted, and its user may write to the mount point. It takes the disk for replaced, and rebuilds the replicas on the file system underneath. With both roles it may make a second store for its controller.
[The runbook](../../docs/runbooks/disk.md#it-was-mounted-late) leads back. A mount point that belongs to root, as `deploying.md` has it, is reported as a failed disk.

**Cause.** An empty folder is also how an operator gives a node a new disk, and a disk may be any folder. Nothing records that a path was a mount point.

**Not fixed.** To refuse every empty folder at a known path until `hawser disk open` would break P14 and P15, by which a node with an emptied disk heals unaided. To refuse every folder that is no mount point would stop all clusters that use plain folders.
The design that is left has not been built: a broker reports whether each disk is the root of a mount, the metadata keeps that at feature level 5, and an empty folder that is no longer one is formatted only by `hawser disk open`. A node would then have to hear the controllers before it formats anything, which today it does first.

**Test.** `bare_mount_point_passes_for_a_new_disk` is expected to fail.
