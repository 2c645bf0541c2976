# A broker with emptied disks let restored controllers commit a change that had been replaced

Fixed. A stop, which needed an operator. Found by a reviewer of [the first fix](uncommitted-change-in-a-backup.md), and reproduced in the simulator.

**How it showed.** As in that entry, if the first broker to start had emptied disks. Those open soonest.

**Cause.** Any broker's testimony ended the controllers' wait, even if it had seen nothing.

**Fix.** Only one that has seen some of the log does.

**Cost.** That wait lasts its 5 s if all the running brokers are empty. A broker whose disks are as old as the backup still ends it, which is a part of [an open bug](diverged-metadata.md).

**Tests.** `nor_on_the_word_of_an_emptied_broker` failed before the fix.
