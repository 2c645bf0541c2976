# An unclean election lost records that it did not name

Status: fixed, other

Fixed. A broken promise. The review's controller 7.

**How it showed.** The survivor was an old leader whose log ended in 500 records that were never committed. The command said that records from offset 510 on were lost.
The 100 at offsets 10 to 109 were, and others had their offsets.

**Cause.** The command named the survivor's log end, although only what lies below its high watermark is known to be the committed history.

**Fix.** It names the high watermark, and says that the records beyond it may not be the acknowledged ones. Those records no longer count when it chooses between
survivors of different epochs.

**Cost.** The command may name more than is lost.

**Tests.** `an_unclean_election_names_the_offset_from_which_an_old_leader_may_differ`, which fails if the log end is named.

**Review.** A gap that spans a skip [was miscounted](skipped-offsets-counted-as-records.md), which is fixed.
