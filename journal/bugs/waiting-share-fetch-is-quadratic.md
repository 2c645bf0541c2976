# A share consumer with `fetch.min.bytes` stopped its broker

Status: fixed, other

**Found by** a model that tested a cluster that teams share, at `885b8202`.

**How it showed.** Other writes waited 12 s at 2,000 partitions, and 63 s at 6,000.

**Cause.** Each partition with records gave the fetch a turn, and each turn walked all its partitions. No step had a limit.

**Fix.** A turn updates one queue's entry in a running sum. A step does about a thousand reviews, and the next goes on.

**Cost.** A burst that wakes more queues is served over several milliseconds.

**Test.** `a_fetch_that_waits_on_four_times_the_partitions_costs_at_most_five_times_as_much`, `four_times_the_waiting_groups_do_not_make_a_step_twice_as_long`.
