# A bare mount point that the node may write to passes for a new disk

Status: fixed, other

It broke P56, and lost nothing by itself. Found by reading the manual against the promises, where it stood as a limit.

**How it shows.** A node starts before a disk is mounted, and its user may write to the mount point. It takes the disk for replaced, and rebuilds the replicas on the file system underneath. With both roles it may make a second store for its controller.
[The runbook](../../docs/runbooks/disk.md#it-was-mounted-late) leads back. A mount point that belongs to root, as `deploying.md` has it, is reported as a failed disk.

**Cause.** An empty folder is also how an operator gives a node a new disk, and a disk may be any folder. Nothing records that a path was a mount point.

**First fix.** Before a broker or a controller uses a folder, it looks for a mount point at or above it in `/etc/fstab`. If that is missing, or empty and not the root of a mount, the disk is reported as failed, as under a mount point of root's.
Nothing is stored. A bare mount point that has files already is used as before. Kernels before 5.8 do not say what is a mount's root, and then only a missing one counts.

A tester found that a link to the mount point went unnoticed. The folder's path is now resolved. The table's paths are not, since one may be a share that hangs.

**That left** a disk that is mounted by hand, by a mount unit, or by a line of the table whose path goes through another link. A node with one such disk has the same files and mounts as one whose plain folder was emptied, so no rule of its own can tell them apart. To refuse every empty folder at a known path until `hawser disk open` would break P14 and P15, by which a node with an emptied disk heals unaided. To refuse every folder that is no mount point would stop all clusters that use plain folders.

**Second fix.** The node [notes each disk's mount outside its disks](../founding.md#a-bare-mount-point). The table still covers a disk's first use.

**Tests.** `listed_mount_point_passes_for_a_new_disk` fails without the first fix, and `bare_mount_point_passes_for_a_new_disk` without the second.
