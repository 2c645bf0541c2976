# After two restores, failovers that had been lost passed for a second history

Status: fixed, other

Fixed. A stall (P37). The simulator found it as seed 1000000000000455.

**Cause.** Restored controllers went on while the only disks with some later failovers were not open. They were restored again, so both branches were now only brokers' copies.
A branch with nothing but failovers was allowed for only beside the controllers' own log. So the status asked the operator to choose, and to empty the other brokers.

**Fix.** A salvage takes the later copy if that has every structural change of the earlier, as it would if the controllers still had it. The model check does not cover this choice.

**Test.** `failovers_that_restored_controllers_went_on_without_are_no_second_history_after_the_next_restore`. It has not been run without the fix.
