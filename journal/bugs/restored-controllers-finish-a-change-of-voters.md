# Restored controllers began a second history by finishing a change of voters

Status: fixed, other

Fixed. A stop, which needed an operator. Found by the simulator's runs that spare no controller.

**How it showed.** The controllers were backed up while one was joining or leaving. Restored, they finished that change at once, and then refused every broker's disks.

**Cause.** The end of the change is a structural change, so the histories [could not be joined](diverged-metadata.md). Clients' changes waited for the brokers' disks, but this one did not.

**Fix.** It waits in the same way: for one broker's disk in each term, and after a restart of the quorum for half of the brokers, or five minutes.

**Cost.** A change of voters does not go on while no broker has a working disk.

**Tests.** `nor_do_they_finish_a_change_of_voters_before_the_brokers_disks_have_opened` fails without the fix.

**Review.** Read, and run in over 3,000 runs that spare no controller. Nothing was found.
