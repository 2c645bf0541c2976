# A restore that had been promoted halfway was called whole

Status: fixed, wrong answer

Fixed. Found by reading.

**How it showed.** `mirror promote` on an unfinished restore advised `--force`, which made the topic writable. A repeated `hawser restore` then waited for ever, or, once new writes had reached the plan's end, said that the topic was restored.

**Cause.** It compared only the log's end with the plan.

**Fix.** It fails if a promotion has recorded a fork before the plan's end. An unforced `mirror promote` says to run `hawser restore` again.

**Test.** `a_restore_that_was_promoted_halfway_is_never_called_whole`.
