# A second restore hid the committed records of a producer

Changed as a precaution. It was a tester's lead (P109), and has not been reproduced: the test below also passes without the change.

**Cause.** A restored producer's id was derived from its cluster. A topic that was restored within that cluster had an aborted transaction under this id, and the next restore gave the producer's later records the same one.

**Fix.** The id is derived from the topic's folder.

**Test.** `a_transaction_that_an_earlier_restore_aborted_hides_no_later_one_of_its_producer`.
