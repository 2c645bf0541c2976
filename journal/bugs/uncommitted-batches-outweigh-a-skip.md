# `elect-unclean` gave up an acknowledged record for a later leader's unacknowledged ones

Status: fixed, lost data

Fixed. Lost data (P40), in no release. It came with [the election of records before a skip](salvage-forgets-a-skip.md). Found by a tester of that fix.

**How it showed.** A skip committed a leader's last batch, and its producer's retry was acknowledged. Nothing more was written, and the holders crashed. An unclean election then chose a released replica that had
other, unacknowledged batches of a later epoch at that offset, although a holder was running.

**Cause.** A replica that ended in a skip was weighed as it had been before the skip. But the skip had committed what lay before it.

**Fix.** That is done only if another running replica has records that the skip passed over, and either is of the same epoch or has committed all that lies before the skip (`controller/src/state_machine/unclean/survivor.rs`).
A skip that follows such a skip with no record between them counts as a part of it.
A third replica with a tail of the skip's own epoch still let the later leader's batches win. Those no longer count then either, and `a_third_replicas_tail_does_not_let_a_later_leader_replace_what_a_skip_has_committed` failed before.

**Cost.** A late holder of another epoch that crashed before it noted the commits up to the skip's start [is not preferred](late-holder-passes-for-a-released-replica.md), which is open.

**Tests.** `a_batch_that_a_skip_has_committed_outweighs_a_later_leaders_uncommitted_ones` failed before the fix. `two_skips_with_no_record_do_not_outweigh_the_records_that_the_first_passed_over` and
`nor_does_a_skip_outweigh_a_later_leader_that_has_all_that_lies_before_it` failed with its first form.

**Review.** On real processes the tester's script passed, and so did four restores of eight partitions in which one branch or both had skipped. But the first form of this fix had a new bug. After two skips with no record, only the first counted as
having passed over records, so the election deleted a running late holder's five acknowledged records, and named their offsets. That happened in three runs of three, and in neither of two before the fix.
Also, a late holder that was killed 0.1 or 0.7 s after it acknowledged its only record of a later epoch lost that record, which it had kept before the fix. After 5 s it kept it.
Both are fixed, and the tester's scripts pass. Another tester read that last change, and tried it on real processes, once each: two skips with no record, three such skips, and a late holder of a later epoch
that was killed 0.1 s after its write, against one skip and against two. Every acknowledged record was kept. The 11 earlier reproductions of bugs in elections held too. A record between two skips was only considered by reading.

A later tester only read the change for a third replica, and found no fault. Its case was not run on real processes.
