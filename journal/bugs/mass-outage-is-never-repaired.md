# Nothing was rebuilt while more than a third of the brokers were down

Status: fixed, other

Fixed. It broke P49. It stood as a limit in the manual of `f8a60b92`.

**How it showed.** With two of five brokers dead for good, the partitions that had lost two replicas took no writes until an operator drained those brokers.

**Cause.** The controller guessed that so many would soon return, and spared the others the copying.

**Fix.** The guess is gone. The limits on moves for each disk and broker already bound the copying, and no move takes a disk's last free space.

**Cost.** A wide outage that outlasts `controller.repair_grace` now makes the other brokers copy, and fills their disks, as the loss of one rack in three always did.

**Test.** `a_mass_outage_is_repaired_unaided_and_starts_no_storm`. It replaces a test that demanded the bug.
