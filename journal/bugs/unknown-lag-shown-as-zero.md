# `hawser group list` showed a lag of 0 that it did not know

Status: fixed, wrong answer

Fixed. A wrong answer. The review's shell 11.

**How it showed.** A group was 49 records behind in a partition that had no leader. The list gave its lag as 0.

**Cause.** The total was the sum of the lags that were known.

**Fix.** If the lag of any partition with a committed offset is unknown, so is the total. `group describe` still shows the others.

**Cost.** In JSON, `lag` can now be null.

**Tests.** `a_lag_that_cannot_be_measured_is_listed_as_unknown`, which fails on the binary of ab53891.

**Review.** Read only.
