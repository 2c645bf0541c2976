# No salvage began if the highest id in the list was not a member

Status: fixed, other

Fixed. A stop. The review's R7.

**How it showed.** With every controller emptied, and a list that named one which the metadata did not, the controllers waited for good.

**Cause.** Of equal logs the highest id was to salvage, and it would not, as it was no member.

**Fix.** When every log is empty, each controller fetches the metadata from a broker, and they choose among those that it lists.

**Cost.** None.

**Tests.** `a_controller_that_was_never_added_does_not_hold_up_a_salvage_by_having_the_highest_id`.
It fails with the fix taken out.

**Review.** Read only.
