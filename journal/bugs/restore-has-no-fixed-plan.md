# A restore followed its source's later expiry, hung when it was repeated, and forgot its losses

Status: fixed, lost data

**Found by.** Testers of tiering.

**How it showed.** After a change of leader, 1,000 restored records were deleted, and the command printed that it had them. A repetition waited for ever, or named none of the records that the first run had given up.

**Cause.** The command and each leader looked the manifests up for themselves, again and again. A loss was kept in one broker's memory for 15 s.

**Fix.** The first run puts every partition's manifest in the mirror, and leaders look nothing up. They stop at damage. The command adds a loss to the plan with the operator's consent, and the controller lets a plan gain nothing else. The result is read from the new topic.

**Cost.** One field, at feature level 5, which `--accept-loss` now needs. An interrupted restore waits at new damage until it is repeated. Records that the source expires before they are copied are named as a loss, and need no consent.

**Tests.** `a_repeated_restore_keeps_its_plan_though_its_source_goes_on`, `a_restore_keeps_what_it_has_copied_of_a_source_that_is_deleted_and_names_the_rest`, `a_repeated_restore_names_what_an_earlier_run_has_given_up`.
