# A slow partition whose leader kept changing never uploaded

Status: fixed, other

**Found by.** A tester of tiering, by reading. The simulator then showed it.

**How it showed.** With an upload due within 400 s and a failover every 110 s, nothing was uploaded. A restore would have lacked all of the partition (P129).

**Cause.** The age that makes an upload due began again with each leader epoch.

**Fix.** A leader that still has inherited records to upload after 30 s reads the first, and counts from its stamp.

**Cost.** One read of one batch for each such partition. Leaders that never last 30 s still put it off.

**Test.** `changes_of_leader_do_not_put_off_a_slow_partitions_upload`.
