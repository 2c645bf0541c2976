# A change that was delayed between broker and controller undid its connection's next one

Status: fixed, lost data

Found by a tester of the core, with a proxy between the nodes.

**How it showed.** An admin client set a short retention, got `REQUEST_TIMED_OUT`, and then set `retention.ms=-1` on the same connection. The broker's broken link delivered the first change last, and all records were deleted.

**Cause.** The controller [let a change pass](../abandoned-requests.md#the-rule) if its subject's last change had come from the same connection, in whatever order.

**Fix.** It also compares the serial numbers that the broker has given the two. A delayed change that passes as the twin of the latest vouches for none behind it.

**Test.** `a_change_that_a_link_has_held_up_is_overtaken_by_the_next_of_its_connection`.
