# A full disk keeps deleted records that are under an eighth of its journal

Open. A stop. The review's storage 4.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** A full disk sorts only if the waste is over an eighth of the journal, however little space it lacks.

**Fix.** None has been tried yet.

**Tests.** [`full_disk_keeps_deleted_tenth`](../../testing/known-bugs/scripts/full_disk_keeps_deleted_tenth.py) is expected to fail.
