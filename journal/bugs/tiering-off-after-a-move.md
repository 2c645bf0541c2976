# Turning tiering off after a move deleted records that the disks were told to keep

Status: fixed, lost data

**Found by.** A tester of tiering.

**How it showed.** A topic without any limit had one replica moved. Tiering was turned off, and none of its 1,000 records was left.

**Cause.** The local start meant both "need not copy" and "may delete". A new replica raised it to the uploaded end, and turning tiering off made it the log start offset.

**Fix.** `Tiered::expired_end` records how far the local retention has come. The leader learns that from its disk, or from the objects where its disk lacks the records. The controller refuses to turn tiering off while the local start is beyond it, and names the offsets.

**Cost.** One field, at feature level 5. Without a local limit, the refusal lasts until DeleteRecords. At level 4 it applies to any topic whose disks have given records up.

**Tests.** `turning_tiering_off_after_a_move_waits_for_the_local_retention`.
