# `elect-unclean` gave up an acknowledged record for a later leader's unacknowledged ones

Fixed. Lost data (P40), in no release. It came with [the election of records before a skip](salvage-forgets-a-skip.md). Found by a tester of that fix.

**How it showed.** A skip committed a leader's last batch, and its producer's retry was acknowledged. Nothing more was written, and the holders crashed. An unclean election then chose a released replica that had
other, unacknowledged batches of a later epoch at that offset, although a holder was running.

**Cause.** A replica that ended in a skip was weighed as it had been before the skip. But the skip had committed what lay before it.

**Fix.** That is done only if another running replica has records that the skip passed over: committed ones, or ones of the same epoch (`controller/src/state_machine/unclean/survivor.rs`).

**Cost.** A late holder of another epoch that crashed before it noted any commit beyond the skip's start is not preferred. The command names those offsets as lost.

**Tests.** `a_batch_that_a_skip_has_committed_outweighs_a_later_leaders_uncommitted_ones` failed before the fix.
