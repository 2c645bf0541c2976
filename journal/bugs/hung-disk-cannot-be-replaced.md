# A hung disk could not be replaced without a restart

Status: fixed, other

Fixed. It broke P34. Found by the tester of storage, on `f8a60b92`.

**How it showed.** After `umount -l` and a new mount, `hawser disk open` said that the disk was open already.

**Cause.** Only a disk's own threads noticed that its path led elsewhere, and they hung. The path also had one file system object, which the old disk held.

**Fix.** The command first looks where the path leads. If that is another folder, the old disk fails, and keeps its object to itself.
The same disk under a new mount is still refused while an old thread lives, since a write that has hung could land later.

The fix's tester showed that a controller whose store hung stayed out, although the command succeeded. It now starts again if the new folder has no store.

**Tests.** [`hung_controller_disk_cannot_be_replaced`](../../testing/known-bugs/scripts/hung_controller_disk_cannot_be_replaced.py) and [`hung_disk_cannot_be_replaced`](../../testing/known-bugs/scripts/hung_disk_cannot_be_replaced.py).
