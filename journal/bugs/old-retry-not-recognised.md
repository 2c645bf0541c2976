# A retry from before the last five batches was refused, although the batch was stored

Status: fixed, wrong answer

Fixed. A wrong answer. The review's K13.

**How it showed.** After three changes of leader among 110 other producers, Java's client told its application that a stored record had failed.

**Cause.** Such batches were looked for only in two bounded lists in memory, which other producers filled.

**Fix.** If the lists fail, the leader searches the log's headers backwards. While it cannot finish, it answers `REQUEST_TIMED_OUT`, and the next retry goes on from there.

**Cost.** Disk reads for such retries, and for other records under a used sequence. A batch that has left both lists and the log is still refused.

**Tests.** `a_retry_from_long_before_the_last_five_batches_is_found_on_disk`, which fails with the search taken out.

**Review.** The search was read. Over 700 fresh seeds with more new epochs, old versions and changes of settings refused no correct batch.
