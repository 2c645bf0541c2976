# A controller on a full file system stops once it has used up the space that it set aside

Status: fixed, other

Fixed. A stop. What is left of the review's R8.

**How it shows.** The file system stays full while the metadata grows to several times its size. The controller waits for free space, and without a majority of the controllers no topic can be deleted to free any.
By reading, a copy-on-write file system that brokers keep full does the same without any growth.

**Cause.** [The ballast](full-copy-on-write-controller.md) is finite, and the controllers accept changes whatever is left of it.

**Fix.** Each controller tells the others when its file system is full. The active one then refuses new topics, partitions, users, ACLs and quotas, and the status names the controller.

**Tests.** `the_metadata_does_not_outgrow_a_full_controller`.
