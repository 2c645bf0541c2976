# A copy shows the rest of a transaction that its Hawser source hides after a loss

Open. A wrong answer, after an accepted loss at the source. Known from [the design](../mirror.md#not-built), and not repeated.

**How it would show.** An unclean election at the source gives up a batch of a committed transaction. The source then [hides the rest](../../docs/guarantees.md#transactions-in-doubt)
from `read_committed` consumers of that partition. Those of the copy read it.

**Cause.** The source lists that transaction as aborted in its answers, and leaves its marker as it is. A mirror fetches uncommitted records, and goes by the markers.

**Fix.** None yet. The copy would need the source's list of such transactions.

**Test.** None yet.
