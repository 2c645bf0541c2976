# A transaction that an unclean election tears keeps its uploaded part

Open. A wrong answer, after an operator has accepted a loss in a tiered topic. Found by reading, and then staged.

**How it shows.** A committed transaction has records that only the object store has, and a later one that is not uploaded and is corrupt on
every replica. After `hawser elect-unclean`, `read_committed` consumers are still shown the uploaded ones. An untiered topic hides them all.
The same must happen if every replica is lost, and the uploaded end lies within a committed transaction.

**Cause.** The search for torn transactions reads only the disk, so what it hides begins at the disk's start.

**A fix** would read headers from the store, back to the producer's previous marker. An unclean election would then wait for the store.

**Test.** `a_transaction_that_an_unclean_election_tears_is_hidden_in_both_tiers` is expected to fail.
