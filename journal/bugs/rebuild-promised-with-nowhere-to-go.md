# The status promised a rebuild that could not happen

Status: fixed, wrong answer

Fixed. A wrong answer. The review's clients 6.

**How it showed.** With one broker of three dead, the status said that its replica "is rebuilt in 297 s". It admitted that there was nowhere to go only when that time was up.

**Cause.** A place was looked for only after the grace.

**Fix.** The status announces a rebuild only if a healthy disk on a suitable broker exists.

**Cost.** None.

**Tests.** `no_rebuild_is_promised_where_no_broker_could_take_the_replica`, which fails without the check.

**Review.** Read only.
