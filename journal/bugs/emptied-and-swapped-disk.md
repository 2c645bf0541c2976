# A disk that was emptied and swapped was taken for one that had not opened

Status: fixed, other

Fixed. A stall (P34). The simulator found it as seed 1000000770002619.

**Cause.** If the empty disk opened first, it replaced the intact one whose path it had. That one then came back at the other path, and the lost disk stayed absent, so `hawser resume --empty-disks` did not give it up.

**Fix.** The two exchange their states as well as their paths. If the intact disk had no replica, the lost one may still be called unopened, and the status then gives `hawser resume --without` and `hawser remove-disk`.

**Test.** `an_emptied_disk_that_was_also_swapped_is_called_empty_whichever_opens_first`.
