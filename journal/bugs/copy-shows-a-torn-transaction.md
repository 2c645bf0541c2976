# A copy shows the rest of a transaction that its Hawser source hides after a loss

Status: fixed, wrong answer

Fixed. A wrong answer, after an accepted loss at the source. Known from [the design](../mirror.md).

**How it would show.** An unclean election at the source gives up a batch of a committed transaction. The source then [hides the rest](../../docs/internals/edge-cases.md#transactions-in-doubt)
from `read_committed` consumers of that partition. Those of the copy read it.

**Cause.** The source lists that transaction as aborted in its answers, and leaves its marker as it is. A mirror fetches uncommitted records, and goes by the markers.

**Fix.** A mirror fetches from a Hawser at an isolation level of its own, which leaves out torn transactions, and waits at those in doubt. A copy that already has a part of one meets a hole, is compared, and stops.

**Cost.** The copy lacks those records for `read_uncommitted` consumers too.

**Test.** `a_copy_does_not_show_the_rest_of_a_transaction_that_its_source_hides`.
