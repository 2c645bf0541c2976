# A controller on a full file system stops once it has used up the space that it set aside

Open. A stop. What is left of the review's R8.

**How it shows.** The file system stays full while the metadata grows to several times its size. The controller waits for free space, and without a majority of the controllers no topic can be deleted to free any.
By reading, a copy-on-write file system that brokers keep full does the same without any growth.

**Cause.** [The ballast](full-copy-on-write-controller.md) is finite, and the controllers accept changes whatever is left of it.

**Fix.** None has been tried. The active controller could refuse changes that grow the metadata while any voter's ballast is short. No cure is known for copy-on-write, except a file system of the controller's own.

**Tests.** `a_full_disk_takes_metadata_that_outgrows_the_ballast` is expected to fail. It tests only the store, so a fix that refuses the growth must replace it with a story.
