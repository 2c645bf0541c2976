# A broker with emptied disks let restored controllers commit a change that had been replaced

Status: fixed, other

Fixed. A stop, which needed an operator. Found by a reviewer of [the first fix](uncommitted-change-in-a-backup.md), and reproduced in the simulator.

**How it showed.** As in that entry, if the first broker to start had emptied disks. Those open soonest.

**Cause.** Any broker's testimony ended the controllers' wait, even if it had seen nothing.

**Fix.** Only one that has seen some of the log does.

**Cost.** That wait lasts its 5 s if all the running brokers are empty. A broker whose disks are as old as the backup still ends it, which is a part of [an open bug](diverged-metadata.md).

**Tests.** `nor_on_the_word_of_an_emptied_broker` failed before the fix.

**Review.** In the simulator all controllers lost power at seven moments during or after a topic's deletion. They had a leader within 0.5 s if any broker ran with one of its used disks, and after about 5 s if none ran or only an emptied one did.
They had none for all the 120 s that were tried if one running broker could open no disk and the others were down or emptied. That wait has no end, but no record could be served then, and any broker that opens a used disk ends it.
