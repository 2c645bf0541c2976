# Restored controllers use offsets again that a single absent holder had gone on to commit

Open. Lost data. What is left of [records committed on two branches](records-committed-on-two-branches.md).

**How it showed.** A partition had two replicas and a minimum of one. One of its brokers was stopped, the controllers were backed up, and the other acknowledged a record.
After a blackout all the controllers were restored, and started without that broker. The stopped one led, and acknowledged another record at the same offset.
By reading, the same can happen with a minimum of two, if the one absent holder was given new replicas after the backup and those are absent too.

**Cause.** After a restart of the quorum a partition waits for absent holders only if they are at least two.

**Why it is open.** The nodes that are present are exactly those of the day of the backup, with one broker dead. Waiting for it would make every restart of the controllers
beside a dead broker stop such a partition until an operator acts. Skipping offsets instead would put a gap into the log in that same ordinary case, and the absent broker's records would still be passed over. Neither has been built.

**What limits the harm.** Every controller must have been restored, and every broker that has seen later metadata must be absent. After restoring controllers, start all the brokers before them.

**Tests.** `restored_controllers_do_not_use_the_offsets_of_one_absent_holder_again` is expected to fail.
