# A full disk kept deleted records that were under an eighth of its journal

Status: fixed, other

Fixed. A stop. The review's storage 4.

**How it showed.** A topic with a tenth of the unsorted data was deleted, which was three times what the disk lacked. Nothing was freed, and writes were refused for good.

**Cause.** A full disk sorted only if the waste was over an eighth of the journal, however little space it lacked.

**Fix.** A full disk sorts whenever the waste is more than the new files would lose by taking whole blocks. A disk that is not full yet begins once the waste exceeds half of its free space.

**Cost.** Sorting goes oldest first. Waste that lies only in the newest files is freed after all the older ones have been copied, which takes hours for a terabyte.

**Tests.** `a_delete_frees_a_full_disk_although_it_is_a_small_part_of_the_journal` fails without the fix. The review's script passes.

**Review.** Read only. The script was run again and holds.
