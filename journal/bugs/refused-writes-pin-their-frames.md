# Refused writes keep their whole frames in memory

Open. A crash. The review's shell 3.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The waiting answer holds the topic's name as a slice of the request.

**Fix.** None has been tried yet.

**Tests.** [`refused_writes_pin_memory`](../../testing/known-bugs/scripts/refused_writes_pin_memory.py) is expected to fail.
