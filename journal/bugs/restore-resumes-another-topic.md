# A restore went on with another topic that had been given its name

Status: fixed, wrong answer

Fixed. A wrong answer (P109). A tester's lead.

**How it showed.** `hawser restore scans --as bills` was interrupted. `hawser restore bills` then finished it, and succeeded, although the store had a topic `bills` of its own.

**Cause.** The new topic's name was taken to mean the plan, for the sake of a source whose folder has been emptied.

**Fix.** It means the plan only if no other stored topic has that name. The first attempt forgot that the new topic uploads under it too.

**Test.** `a_restore_does_not_go_on_with_another_topic_that_was_given_its_name`.
