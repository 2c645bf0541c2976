# No alert fired when the whole cluster was down

Status: fixed, other

Fixed. A broken promise. The review's clients 5.

**How it showed.** With every node dead, no shipped rule was pending, and the pages that had been pending went away.

**Cause.** Every rule needed a series from a live node.

**Fix.** `HawserClusterDown` pages for a job that reported `hawser_ready` in the past week and no longer does, and when no job has. `up` is not used, since that would page for jobs that are not Hawser's.

**Cost.** A cluster that is shut down on purpose pages for a week, unless it is silenced. The tests now need `promtool`.

**Tests.** `a_cluster_that_is_wholly_down_pages_even_if_no_node_was_ever_scraped`, which fails with the old rules, and `every_alert_fires_for_its_trouble_and_none_for_a_sound_cluster`.

**Review.** Read only.
