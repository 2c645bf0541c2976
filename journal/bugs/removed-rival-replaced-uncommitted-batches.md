# Restored controllers commit batches that a removed holder had replaced

Open. A wrong answer. What is left of [the removal of an absent holder](removed-rival-leaves-no-skip.md).

**How it shows.** A leader stops with an uncommitted batch, and the controllers are backed up. Its successor acknowledges another record at that offset. The controllers are restored, and the operator removes
the absent successor. The former leader is elected and commits its batch, so consumers read a second record at that offset.

**Cause.** A skip begins at the end of the new leader's log. That cannot tell whether its last batches were replaced or acknowledged, and only the removed broker knew.

**What was tried.** The skip that a removal now makes protects only the later offsets. A skip from the committed position was not tried: it would drop acknowledged records whose commit the replica had not heard of.

**Tests.** `restored_controllers_commit_no_batch_that_a_removed_holder_had_replaced` is expected to fail.
