# A client can create an internal topic beyond the limits, which nobody can delete

Open. A stall. The review's coordinators 10.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The limits are waived by the topic's name, whoever asks.

**Fix.** None has been tried yet.

**Tests.** [`internal_topic_escapes_the_limits`](../../testing/known-bugs/scripts/internal_topic_escapes_the_limits.py) is expected to fail.
