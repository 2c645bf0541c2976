# An acceptance that was reported as refused took effect

Status: fixed, wrong answer

**Found by** a model that tested share groups, at `885b8202`.

**How it showed.** `commitSync` failed with `InvalidRecordStateException`, and the job never came again.

**Cause.** An acknowledgement that times out stays applied. The client repeated it, and no longer held the record.

**Fix.** A session remembers its last four such acknowledgements in each partition. Repeating one succeeds, or under a new leader epoch leaves the outcome open.

**Cost.** That memory, only after a coordinator's failure.

**Test.** `an_acknowledgement_that_is_repeated_after_a_timeout_succeeds_and_takes_effect_once`.
