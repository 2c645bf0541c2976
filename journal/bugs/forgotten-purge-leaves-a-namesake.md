# A restore took a folder whose purge was forgotten for a live topic

Status: fixed, wrong answer

Fixed. Found by seed 7002 of the seeded test of tiering.

**Cause.** Only the metadata said that a folder was given up. The cluster went back to a backup while the purge waited.

**Fix.** Before a purge waits, and before any upload, a broker marks such folders in the store. A restore takes them only by their folder. Their objects stay, since a mark proves no ownership.

**Cost.** One more listing for each upload while an emptied folder awaits its second purge.

**Tests.** `a_restore_passes_over_the_folder_from_before_tiering_was_turned_off_and_on`, `a_deleted_topic_comes_back_only_by_its_folder`. The seeded test no longer waits for purges before it goes back.
