# `hawser group reset --to TIME` could pass a record that was dated after that time

Status: fixed, wrong answer

Found by a tester of the operator's tools.

**How it showed.** A partition had no record since the time, and one was written while the command ran. In 5 of 300 such runs the group was set beyond it. `hawser consume --from` has the same code.

**Cause.** The command searched for the time, found nothing, and then asked for the end to use in its place.

**Fix.** It asks for the end first.

**Cost.** None.

**Test.** `a_time_is_not_beyond_a_record_that_is_written_just_after_the_search`.

**Review.** In the case that showed it, none of 300 resets passed the record.
