# `hawser transaction list` said "unknown" of outcomes that the coordinator had

Status: fixed, wrong answer

Fixed. An operator could commit an aborted transaction, and the runbook's `abort --in-doubt` hid half of a committed one. Two testers found it apart.

**How it showed.** One partition of a transaction accepted a loss. The outcome was "unknown" if it was a finished abort, if the producer's previous transaction had not written to that partition, or if the producer had restarted or gone on.

**Cause.** The coordinator kept only its last outcome, and a partition knows only the serial number of its last marker. The two were matched only if they were consecutive.

**Fix.** For each producer id the coordinator keeps, by partition, the last serial number of each run of transactions that ended alike. What is open in a partition belongs to the first run after its last marker.
If that marker may not be the last, as after an earlier loss, a gap or a rebuilt producer state, all later runs must agree. The runs are kept through restarts, retirement, and one exhaustion of the epochs.
`abort --in-doubt` leaves a transaction that is known to be committed. Its producer id still aborts it, since it may lack records.

A transaction whose marker was lost together with the producer state is listed from the metadata. The election records the marker before it, and the leader asks the coordinators about it too, without fencing its producer.

A serial number in each batch would be exact, but would change the layout of every transactional write.

**Cost.** About ten bytes for each run in every record of a transactional id, from feature level 5 on. A producer that always commits has at most one run for each partition that it has written to.

**What is left.** Each of these gives "unknown", never a wrong outcome:

- Only 256 runs are kept. A partition's runs before its last eight are merged first, so a busy partition does not push out those of one that is offline. Then the oldest go.
  No bounded record can keep all: any old marker may be lost, and n transactions can end in 2^n ways.
- The runs go when the transactional id expires.
- A partition that may lack an earlier marker too is told only an outcome that all the producer's later transactions there share.

**Tests.** `the_outcome_is_told_whatever_the_producer_did_before_and_after`, `an_outcome_is_never_wrong_and_unknown_only_once_runs_are_forgotten`,
`aborting_all_that_is_in_doubt_leaves_what_was_committed_elsewhere`, `so_is_one_whose_marker_is_lost_with_the_producer_state`, `an_outcome_is_known_however_many_transactions_have_followed_elsewhere`, `merged_runs_give_no_wrong_outcome_and_spare_each_partitions_latest`.
`an_outcome_is_known_however_many_transactions_have_followed_in_its_partition` is expected to fail.
