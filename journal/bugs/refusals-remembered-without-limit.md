# Refused batches are remembered without limit

Open. A crash. The review's replication 5 and shell 10.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A connection keeps an entry for each partition and producer that it was refused for.

**Fix.** None has been tried yet.

**Tests.** [`refused_batches_fill_memory`](../../testing/known-bugs/scripts/refused_batches_fill_memory.py) and [`refusals_are_remembered_without_limit`](../../testing/known-bugs/scripts/refusals_are_remembered_without_limit.py) are expected to fail.
