# A salvage can leave a partition without a holder, for the sake of a branch that never served it

Status: fixed, other

Fixed. A stop, with records that are kept but not served. Found by the simulator's runs that spare no controller.

**How it shows.** A partition is moved after the controllers' backup. The controllers are restored, and register brokers whose disks have not opened. Some of those disks then open, and the later metadata is salvaged.
The partition's replicas have every record, but none counts as a holder, so it stays offline.

**Cause.** A salvage demotes a replica that another branch does not list as a holder, if that branch may have committed records (`controller/src/image/branches.rs`).
It may have if its holders' brokers followed it, unless every disk of theirs has shown that it was never attached there. A disk that has not opened yet, or was emptied, shows nothing.

**Fix.** Restored controllers register no broker before they have been shown disks, and a salvage takes nothing of a partition from another history: see [the rules](../metadata-cannot-fork.md).

**Tests.** `a_salvage_keeps_the_holders_although_the_other_branchs_holder_has_opened_no_disk` failed before.
