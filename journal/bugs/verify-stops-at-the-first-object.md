# `hawser verify` checked only the first object if the newest was lost

Status: fixed, wrong answer

Fixed. A wrong answer (P107): it said that all agree. Found by running the reproduction `one_lost_upload_hides_all_earlier_objects` again.

**Cause.** Without the newest manifest the objects cannot be listed, so the broker checked the one at the requested offset. That was found through an earlier manifest, and was intact.
The broker then reported the manifest's end as reached.

**Fix.** It reports the end of the object that it has checked.

**Test.** `verify_names_a_lost_newest_object_and_checks_all_before_it`.
