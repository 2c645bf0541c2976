# A test of the benchmark failed now and then in a figure's last digit

Status: fixed, other

Fixed. A flaky test. Found by the test suite.

**How it showed.** `two_generators_share_a_topic_and_their_groups_commit_all_of_it` found that two generators reported 0.4697373489213311 and 0.4697373489213312 cores.

**Cause.** They exchange their figures as JSON, and by default `serde_json` does not always parse a float back to the one that was written.

**Fix.** The benchmark turns on its feature `float_roundtrip`.

**Cost.** None.

**Tests.** That test, unchanged.

**Review.** Read only. `serde_json` writes the shortest digits that identify a float, and that feature makes it parse them exactly, so the test's comparison is as strict as before.
