# One hung disk stopped writes to its broker's other disks

Status: fixed, other

Fixed. A stall of 30 s. Found by the tester of the core, on `f8a60b92`.

**How it showed.** A disk hung under 40 MB/s of writes to partitions whose leaders could not move: they had one replica, or the controllers were down. Healthy partitions on the broker's other disk took no write.

**Cause.** The writes waited for their whole timeout, and held the broker's one admission window meanwhile.

**Fix.** A leader whose disk is stalled, and has completed no step for two stall timeouts, cannot commit. If over 1 MiB waits there, and the broker has a disk that works, its waiting writes are answered as in doubt, as under min ISR, and new ones get `KAFKA_STORAGE_ERROR`.
The tester's script now waits 2.8 and 2.9 s.

**Cost.** A producer without idempotence that retries may store such a write twice, where it used to wait for the disk. Any failover does the same.

**Wrong guess.** The first fix had neither of those two conditions. Its tester showed that one fsync of 3 s in `hawser dev` then failed sarama's and KafkaJS's writes, and doubled librdkafka's.

**Tests.** `writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move` and `writes_that_keep_no_other_disks_out_wait_for_a_hung_disk`.
