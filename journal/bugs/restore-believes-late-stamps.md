# A restore tore transactions after an outage of the controllers, and across topics

Status: fixed, wrong answer

Found by a tester of restores, who ran `abort --restored` and then read halves.

| how it showed | cause |
|---|---|
| After 30 s without a controller, ten transactions showed in one partition of two | A hole began at the last uploaded stamp, and stamps run on during an outage |
| A damaged object of `debits` left 40 credits and 30 debits | Only the losses of the plan at hand were holes |
| The abort hid a whole transaction in one topic alone | Only the last minute of other topics was read |
| A topic without any object was no hole | Nothing told of it |

**Fix.** [Notes in place of stamps](../restores-in-doubt.md#notes-in-place-of-stamps), from feature level 7 on.

**Cost.** A restore reads more of the other topics. Earlier releases cannot read the new objects.

**Tests.** `that_holds_after_an_outage_of_the_controllers_and_however_far_apart_its_markers_are`, `a_transaction_that_a_damaged_object_tears_is_in_doubt_in_the_other_partitions_of_every_topic` and `a_topic_that_has_no_object_yet_may_have_a_part_of_any_transaction`.
