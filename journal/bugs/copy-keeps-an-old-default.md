# A longer default retention missed the copy, and the promotion deleted its records

Status: fixed, lost data

Fixed. A tester raised the default at both sites during a pause. The promoted topic kept the old 30 s, and lost all its records.

**Cause.** A copy takes no new default, and the mirror copied no value that equalled today's default.

**Fix.** A value is left out only if it is also the one in force on the copy.

**Test.** `a_default_that_both_clusters_change_reaches_the_copy`.
