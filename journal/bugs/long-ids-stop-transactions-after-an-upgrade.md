# An upgrade could stop all transactions of a coordinator that held many long ids

Status: fixed, other

Fixed. A stall, in no release. It came with [the charge for listings](huge-listing-is-refused.md). Found by a reviewer.

**How it showed.** In a test, a coordinator loaded as many transactional ids of 200 bytes as an earlier release had room for. No transaction could add a partition: each got `POLICY_VIOLATION`.

**Cause.** The higher charge put what existed over twice the limit, where all growth is refused. With ACLs, one user's ids of 100 bytes would have been enough.

**Fix.** The charge for a listing goes to a budget of its own, with the same limits, which refuses only new ids.

**Cost.** Three more words of memory for each id.

**Tests.** `long_transactional_ids_that_an_earlier_release_had_room_for_go_on_and_give_their_room_back`, seen to fail without the fix.

**Review.** Read. Both budgets are charged and released in the same places, and only a new id asks the second. [Groups had the same bug.](long-ids-stop-groups-after-an-upgrade.md)
