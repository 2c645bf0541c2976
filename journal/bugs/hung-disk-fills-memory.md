# A hung disk filled its broker's memory

Status: fixed, other

Fixed. A crash. The review's replication 7.

**How it showed.** A broker with 240 replicas on a hung disk grew to 1.5 GB in 20 s.

**Cause.** Those replicas left the ISR but went on following. Unsynced bytes were bounded for each replica, and not for the disk.

**Fix.** Once over 32 MiB of records wait for a disk, and the oldest has waited for a stall timeout, its followers outside the ISR ask for no more, as on a full disk. They ask again when either figure has halved.

**Cost.** Those followers may have to jump afterwards. A hung disk still holds what arrived for it in its first 1.2 s.

**Tests.** `followers_on_a_hung_disk_stop_asking_for_records`, seen to fail without it. The review's script was rerun, and holds.

**Review.** No batch reached the hung disk's broker in four further stories: it had been the leader, its leader restarted, its session broke, or it got a new partition.
Each healed with the disk. That a small batch keeps no large frame in memory was only read.
