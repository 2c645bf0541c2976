# Compaction passed a transaction that was hidden or in doubt, and a key lost its value

Status: fixed, lost data

Found by a tester of the operator's tools. A transaction overwrote a key and lost a batch in another topic. Compaction removed the earlier value, the operator aborted the transaction, and the key had none.

**Cause.** Fetch, compaction and uploads each decided what a transaction shows. Compaction knew neither the doubts nor what another partition had torn, and only a reader began the search for those.

**Fix.** All three stop at `WriteOff::undecided_from`, and take the transactions that are torn elsewhere from `sought_in`. `Replicas::decided_end` holds compaction and uploads back until those have been searched for. Leaders of compacted topics search at once.

**Cost.** A partition is not compacted beyond a doubt until it is decided. A hidden transaction is still listed again when its topic is made compacted.

**Test.** `compaction_waits_for_a_transaction_that_is_torn_elsewhere_although_nobody_has_read_it`.
