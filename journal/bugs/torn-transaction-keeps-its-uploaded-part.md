# A transaction that an unclean election tore kept its uploaded part

Status: fixed, wrong answer

Fixed. A wrong answer, after an operator had accepted a loss in a tiered topic. Found by reading, and then staged.

**How it showed.** A committed transaction had records that only the object store had, and a later one that was corrupt on every replica, or lost with them.
After `hawser elect-unclean`, `read_committed` consumers were still shown the uploaded ones. By reading, a restore also showed every hidden transaction,
a second election with no replica forgot them, and a gap that the store could fill might hide a whole one.

**Cause.** The search for torn transactions read only the disk, and the objects knew nothing of its result.

**Fix.** A partition's pointer lists the committed transactions that begin in the store and end beyond it. The search starts from that list, and ignores gaps in what is uploaded.
If a lost tail may have had their markers, the controller puts them in doubt. A new head lists what is hidden or in doubt: a restore leaves out the first, and waits for `--accept-loss` at the second.

Reading headers back from the store was not built: an election would wait for the store, and with no replica left nobody would search.

**Cost.** About 56 bytes of metadata for each transaction that spans its partition's uploaded end. After a lost tail, an operator may be asked about one that is whole.

**Tests.** `a_transaction_that_an_unclean_election_tears_is_hidden_in_both_tiers` was an expected failure. `a_transaction_whose_end_is_lost_with_every_replica_is_left_to_the_operator`,
`a_restore_leaves_out_torn_transactions_and_keeps_those_around_them_whole` and `a_transaction_that_spans_both_tiers_and_anothers_loss_is_shown_whole` are new.
