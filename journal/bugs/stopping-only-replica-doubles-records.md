# A graceful stop of a partition's only replica doubled records

Status: fixed, wrong answer

Only for a producer without idempotence. Found by a tester, whose run doubled three records.

**Cause.** A leader with nobody to hand over to appended until its disks were closed. The last writes were stored and never answered, so their producer repeated them.

**Fix.** A broker takes no new batch in the 300 ms for which it lingers after the handover. A write that takes longer than that to commit can still be left in doubt.

**Test.** `a_stopping_leader_without_a_successor_leaves_no_write_in_doubt` stored 1,206 writes and acknowledged 1,203 without the fix.
