# A promotion did not say all that may be missing

Status: fixed, wrong answer

Fixed. Testers found four ways. A forced one named no offsets if part of the source answered, hid a re-created topic once the source was lost, and named nothing when it was repeated. An unforced one dropped the failure of its last look.

**Cause.** The list was made from whatever the source said at that moment, and kept nowhere.

**Fix.** Every topic's offsets are listed. The metadata has the topics that are not being copied, and the promotion's list. A last look that fails ends with 1, and is made again by the next run. The request carries the topics, partitions and halts that were judged, and the controller refuses it if they have changed.

**Tests.** Those in `crates/hawser/tests/processes/mirrors/promotions.rs`.
