# Small compressed writes stop other producers, although they are refused

Open. A stall. The review's shell 5.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Batches are decompressed before they are authorized, and are charged by their compressed size.

**Fix.** None has been tried yet.

**Tests.** [`tiny_compressed_writes_stop_others`](../../testing/known-bugs/scripts/tiny_compressed_writes_stop_others.py) is expected to fail.
