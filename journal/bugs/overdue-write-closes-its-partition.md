# One producer's timeout closed its partition to all

Status: fixed, lost data

Found by a tester of `885b8202`.

**How it showed.** With fsyncs of 0.55 s and a full ISR, a producer with a timeout of 1 s made 23 of sarama's 272 records fail with `NOT_ENOUGH_REPLICAS`, and 109 of kafka-go's 258 vanish. By reading, a coordinator's log closed in the same way.

**Cause.** To bound memory, a leader took nothing while a batch whose request had timed out was uncommitted.

**Fix.** [The bytes are bounded](../hand-overs.md#overdue-writes), and their own connection is refused first.

**Cost.** Up to 128 MiB more on a broker whose commits stand still.

**Tests.** `a_write_that_has_timed_out_holds_up_no_other_producer`, `a_producer_is_refused_while_too_many_of_its_bytes_that_timed_out_are_still_waiting`, and those of `produce/overdue.rs`.
