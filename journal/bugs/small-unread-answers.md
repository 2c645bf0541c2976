# Small answers that are never read escape the memory budget

Open. A crash. The review's shell 10.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Answers under 64 KiB are not counted.

**Fix.** None has been tried yet.

**Tests.** [`small_unread_answers_fill_memory`](../../testing/known-bugs/scripts/small_unread_answers_fill_memory.py) is expected to fail.
