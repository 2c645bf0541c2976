# A restore brought back deleted records or replaced configs, or refused a sound store

Status: fixed, wrong answer

**Found by.** Testers of tiering.

**How it showed.** One flipped bit in a manifest without records undid a DeleteRecords. A crash amid an upload was called damage. A late PUT was called a second history. Of two changes of configs, the first was restored.

**Cause.** Each operation judged objects in its own way. The spare head was put at the same time as its object, and so landed first. Manifests with equal offsets were ranked by their checksums.

**Fix.** `tiering/src/condition.rs` judges for all. The spare is put last. An object before the start is late if the same process wrote the last manifest, or if its base has been swept, and each sweep is repeated once. Configs come from the chosen histories. `--history newest` does not choose if a history has no records.

**Cost.** An upload takes one more round trip. A lone spare that `f8a60b92` left in a folder is known by the staged file beside it. In a bucket it still needs `--accept-loss`:
a crash before the object arrived, and the later loss of that object, leave the same keys and bytes, and the second must not pass in silence.

**Tests.** `damage_to_a_manifest_without_records_does_not_undo_its_deletion`, `a_crash_amid_an_upload_leaves_nothing_that_looks_like_damage`, `a_write_that_lands_after_its_sweep_is_no_second_history`, `a_restore_takes_the_last_of_several_changes_of_configs`,
`a_spare_head_that_an_earlier_release_put_beside_an_unfinished_upload_is_no_damage`.
