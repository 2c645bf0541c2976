# Offsets that the source had deleted came back at the promotion

Status: fixed, wrong answer

Fixed. Two testers deleted a group at the source, so that it would read again. It went on at its old offset.

**Cause.** The mirror only wrote offsets, and its check walked only the source's.

**Fix.** The check walks both sides. The mirror asks for each group that it has copied by name, since a listing omits groups silently, and deletes an offset that two looks in a row have missed.

**Test.** `a_group_that_the_source_has_deleted_begins_afresh_after_the_promotion`.
