# Long group ids make one scrape of `/metrics` take hundreds of megabytes

Open. A crash. The review's shell 10.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** Each series has the whole id, escaped.

**Fix.** None has been tried yet.

**Tests.** [`group_names_blow_up_metrics`](../../testing/known-bugs/scripts/group_names_blow_up_metrics.py) is expected to fail.
