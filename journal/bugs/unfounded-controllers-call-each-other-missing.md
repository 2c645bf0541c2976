# Before `hawser init`, controllers said to start peers that were running

Status: fixed, other

**Cause.** Controllers that wait to be founded exchange no messages after their first survey, and a peer counted as missing after 2 s of silence.

**Fix.** Until the founding, only a peer that was never heard, or whose connection has broken, is missing. One that is paused meanwhile is not named until the order is given.

**Test.** `nodes_on_unmounted_folders_found_no_second_cluster` reads the second warning.
