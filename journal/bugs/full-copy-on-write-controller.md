# A full copy-on-write file system stops a controller

Open. A stop. The review's R8.

**How it showed.** On such a file system, or if the metadata doubles on a full one, the controller's reserved space does not help, and nothing can then be deleted.

**Cause.** The store reserves space by allocating its files ahead, and overwrites them in place.

**Fix.** None yet. A ballast file that the store gives up would do. No record is at risk: freeing any space brings the controller back.

**Cost.** None.

**Tests.** `a_full_disk_takes_metadata_that_grows` is expected to fail. Copy-on-write itself has not been reproduced.
