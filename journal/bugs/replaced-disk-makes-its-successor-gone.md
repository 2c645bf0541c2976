# An intact disk counts as gone if the disk that it replaced is mounted at its path

Open. Lost data. Found by a tester of [a fix that was undone](recovered-metadata-awaits-a-replaced-disk.md), on real processes.

**How it shows.** A broker's disk was replaced, and a topic was written. All nodes were killed. Two holders came back with old images, and the third with the replaced disk at the path. A leader was elected
and skipped offsets. When the right disk was mounted again, its acknowledged record was not served. That happens with and without restored controllers. With nothing readable at the path, the record is kept.

**Cause.** `attach` marks a disk as replaced when any other opens at its path, unless that one is [known from another path](swapped-mounts-pass-for-a-replaced-disk.md). The guarantees say that only an empty one has that effect.
A replaced disk without replicas is forgotten, so the controller takes it for new.

**What was tried.** Nothing yet. Left to try: let only a disk that has never been used replace another. The broker would have to report that.

**Test.** `nor_is_a_disk_gone_when_the_one_that_it_replaced_is_mounted_at_its_path` is expected to fail.
