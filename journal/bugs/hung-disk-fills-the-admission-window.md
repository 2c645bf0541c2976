# One hung disk stopped writes to its broker's other disks

Fixed. A stall of 30 s. Found by the tester of the core, on `f8a60b92`.

**How it showed.** A disk hung under 40 MB/s of writes to partitions whose leaders could not move: they had one replica, or the controllers were down. Healthy partitions on the broker's other disk took no write.

**Cause.** The writes waited for their whole timeout, and held the broker's one admission window meanwhile.

**Fix.** A leader whose disk is stalled, and has completed no step for two stall timeouts, cannot commit. Its waiting writes are answered as in doubt, as under min ISR, and new ones get `KAFKA_STORAGE_ERROR`.
The tester's script now waits 2.8 and 2.9 s.

**Cost.** A producer without idempotence that retries may store such a write twice, where it used to wait for the disk. Any failover does the same.

**Test.** `writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move`.
