# A bad sector lost the rest of the journal, if the disk's new key was in no checkpoint yet

Status: fixed, lost data

Fixed. Lost data. Found by a reviewer of the fix for [bad sectors in the journal](bad-sector-loses-the-rest-of-the-journal.md).

**How it showed.** A disk reached feature level 3, sealed a journal file, and stopped before its next checkpoint. One bad sector in the later file made it lossy, and cost every batch after that sector.

**Cause.** Recovery mends before it replays, so it had only the checkpoint's format. Without the key it found nothing in the outlines of later files.

**Fix.** When the replay brings a key and there are such files, recovery mends again.

**Cost.** In that one recovery, the journal is read once more.

**Tests.** `a_journal_is_mended_although_no_checkpoint_has_its_key_yet`, which finds the disk lossy without the fix.

**Review.** Read only. Nothing was found.
