# `hawser verify` passed although the committed manifest was missing

Status: fixed, wrong answer

Fixed. Found by a tester (P107).

**Cause.** It checked the object of each offset, and the manifest that DeleteRecords makes has no records.

**Fix.** That is examined with the last object. Until it is put back or replaced, searches by time fail, and a restore does not know of its deletion.

**Test.** `a_lost_manifest_without_records_is_named_with_the_last_object`.
