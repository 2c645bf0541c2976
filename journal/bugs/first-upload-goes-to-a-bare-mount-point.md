# A cluster's first upload could go to a bare mount point

Status: fixed, lost data

Fixed. Found by reading, and then staged.

**How it showed.** The only broker, or several on one machine, restarted without their share before anything had been uploaded. The first objects went into the bare folder, and their records left the disks.
Mounting the share hides such objects, and in a container they are lost with it.

**Cause.** Each broker left its sign in the store at every start, so the bare folder had all signs too.

**Fix.** A broker signs once for each `tiering.url`, and notes that on its disks. If the share has *never* been mounted, and most brokers run on one machine, nothing tells its mount point
from a folder that was meant. A node makes no folder, so a URL that names one within the share is safe even then.

**Test.** `nor_is_a_clusters_very_first_object`.
