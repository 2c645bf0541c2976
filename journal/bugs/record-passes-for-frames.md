# A record's value could pass for storage's own frames

Status: fixed, lost data

Fixed. Security, lost data and a wrong answer. The review's storage 1, and the slow half of its storage 5.

**How it showed.** A client that knew a disk's id wrote one large record whose value was a row of frames. Once the segment was sorted, fetches of earlier offsets returned the forged
records, or all three replicas dropped the real ones as corrupt. A value made of group commits trimmed another topic at the next restart. A value made of the frame marker made each
seek cost 95 ms of processor time.

**Cause.** A frame's checksum was salted only with public values. Bisection searched within clients' bytes, and a reused journal file kept them where recovery looks for the next group commit.

**Fix.** At feature level 3 a disk draws a secret key. Frames get a 64-bit SipHash tag, and a marker that comes from the key. What was written at level 2 cannot be made secret, so
it is no longer trusted in that way: such a segment's file is followed from frame to frame and never bisected, and a disk without a key reuses no journal file. Both attacks therefore
fail before the level is raised, too. Level 2's frames are [still searched for](record-of-level-2-passes-for-frames-behind-damage.md) behind a corrupt frame header, and a journal file that the previous release has reused stays as it is until it is sealed.

**Cost.** A new frame layout at level 3, with 9 more bytes and one SipHash for each batch. The first seek into a segment's file of level 2 reads that file up to the place,
once for each start of the broker, until the segment expires. At level 2 each journal file is new, which on ext4 takes more operations for each fsync.

**Tests.** `frames_in_a_record_never_replace_the_history_before_it` and `group_commits_in_a_record_are_never_replayed_from_a_reused_file`, at both levels. Each fails when files
without a key are bisected or reused, and at level 3 when the forger is given the secret. `a_disk_keeps_its_level_and_all_its_batches_through_a_power_loss_at_any_step_of_the_raise`.
The model test raises the level at a random moment, and fills records with the disk's own frames. So do the simulator's producers, in one batch of eight.

**Review.** Three rolling upgrades from the previous release, each with a rollback, a second upgrade, the rise to level 3 and `kill -9` throughout, lost and doubled no record, transaction, offset or retry. The tags were only read.
