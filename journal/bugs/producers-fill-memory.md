# One client fills every broker's memory with producers

Open. A crash. The review's K26.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The limit counts new producer ids, and not pairs of producer and partition.

**Fix.** None has been tried yet.

**Tests.** [`one_client_fills_brokers_memory_with_producers`](../../testing/known-bugs/scripts/one_client_fills_brokers_memory_with_producers.py) is expected to fail.
