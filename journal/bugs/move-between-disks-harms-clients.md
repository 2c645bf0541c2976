# A move between a leader's disks lost, doubled and reordered records, and freed held jobs

Status: fixed, lost data

Found by a tester of `885b8202`.

**How it showed.** In twelve such moves KafkaJS doubled up to 16 records, librdkafka reordered 145, and kafka-go lost 129. A share group's held jobs went to a second worker.

**Cause.** The replica on the new disk is a new leader. Batches that came in between were refused, and all that lives for one leader epoch was dropped.

**Fix.** The batches are [held, and appended in order](../hand-overs.md#holding-writes). The successor inherits the broker's tenure, and with it the locks. The controller prefers a successor on the same broker.

**Cost.** The writes wait for one commit and one round of the controllers.

**Tests.** `writes_that_meet_a_move_between_disks_are_held_and_then_appended_in_order`, `a_move_between_disks_costs_a_transaction_after_an_abort_nothing`, `locks_outlive_a_move_between_the_leaders_disks`, and with stock clients `producers_meet_no_refusal_in_moves_between_disks_and_lose_nothing_in_elections_and_a_drain`.
