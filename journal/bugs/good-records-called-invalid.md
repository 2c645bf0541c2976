# One record without a key gets its whole batch called invalid

Open. A wrong answer. The review's clients 6.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The answer does not name the records that are at fault.

**Fix.** None has been tried yet.

**Tests.** [`good_records_are_called_invalid`](../../testing/known-bugs/scripts/good_records_are_called_invalid.py) is expected to fail.
