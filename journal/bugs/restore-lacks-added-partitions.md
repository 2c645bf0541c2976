# A restore lacked the partitions that an idle topic had gained

Status: fixed, wrong answer

**Found by.** A new test, which waited in vain for a manifest.

**Cause.** Each manifest has the topic's number of partitions, but a new partition woke none of the others' leaders. The store heard of it only with the next upload or change.

**Fix.** It wakes those that have uploaded.

**Cost.** One small manifest for each of them.

**Test.** `a_restore_does_not_take_what_a_copy_did_for_the_originals_history` waits for that manifest.
