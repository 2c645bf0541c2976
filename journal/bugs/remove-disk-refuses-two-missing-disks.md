# `hawser remove-disk` could name neither of two missing disks at one path

Status: fixed, other

A regression from [letting only an unused disk replace another](replaced-disk-makes-its-successor-gone.md). Found by a tester of that fix.

**How it showed.** A broker started once on a bare mount point, and then with the right disk. All nodes crashed, and the path could not be read. The status advised `hawser remove-disk`, which refused the path as ambiguous.

**Cause.** Both disks were still listed at that path, and the command took only one.

**Fix.** If every disk that fits has the same path, and none is in use, it removes them all.

**Cost.** They cannot be removed one at a time.

**Test.** `all_the_disks_that_are_missing_at_one_path_are_removed_if_none_works_there`.

**Review.** On real processes one command removed both disks, and every partition took writes again with all its records. That held too when the broker's other disk had moved to the path, and when a removed disk was opened again. An empty disk at the path
was not removed. The review found an older bug: with `--plan`, the command crashed two of three controllers, also for a single disk, since a dry run could not undo a change to a broker.
