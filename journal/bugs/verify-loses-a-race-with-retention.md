# `hawser verify` came to no conclusion while retention deleted quickly

Status: fixed, other

Fixed. A stall of a command (P48). Found by a tester of the promises.

**How it showed.** For 80 s, no run of `hawser verify` compared every partition of a topic with a retention of 20 s. It called two of them "not compared", and none different. The load average was about 300 on 32 cores.
One more run of the same scenario and seed, on a quieter machine, passed.

**Cause.** Each of its five tries began at the earliest offset, which retention can delete before it is read (`hawser/src/commands/verify/compare.rs`). The test gives one of that run's two errors this way.

**Fix.** A comparison whose fetch is refused goes on from the log's new start, as long as that has moved. Its end stays where it was, so it does end.

**Cost.** None.

**Tests.** `verify_goes_on_from_the_new_start_if_records_are_deleted_before_it_reads_them` failed before the fix.

**Review.** On real processes the scenario that first showed the bug passed with its seed, in one run. But the first form of this fix had a new bug, which its tester found. It went on after any error, also a timeout,
if the log's start had moved, and kept the old connections and the old list of in-sync replicas. That showed in three ways:

- A follower's answers were held up for 11 s while records were deleted. The late answer was taken for that of the next fetch, and equal replicas were called different, in three runs of three. That happened in neither of two runs before the fix, nor in one with no deletion.
- A follower was paused while a record was deleted about every second. The command had not ended after 70 s, in two runs of two. Before the fix it took 12 s.
- A follower was paused, and all records were deleted. The command said that three replicas agreed, though one had never answered, in two runs of two. Before the fix it said two.

It now goes on only after an error that a broker has answered, and only while some of the range is left. The tester's three scripts then gave the answers from before the fix.
`verify_asks_nothing_more_on_a_connection_that_still_owes_an_answer` and `verify_compares_the_newer_records_if_all_that_it_meant_to_read_are_deleted` each fail without that narrowing.

**Review.** Another reviewer read those two tests, and did not run them. The older test keeps all its assertions and its workload. The one about newer records would also pass if its own write or deletion failed, since the relay drops that error.
