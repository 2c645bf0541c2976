# A salvage waited for a controller that it did not name, or that no broker spoke to

Status: fixed, other

Fixed. A stop. Found by the simulator's runs that spare no controller, and by the reviewer of [another fix](salvage-waits-for-a-removed-controller.md).

**How it showed.** The controllers were lost while one was joining or leaving, and that one was not started. They waited for it, and logged `missing=[]`.
If it did run, but only the brokers' disks listed it, they could wait for ever all the same.

**Cause.** The log named only the members that a controller's own log lists. Brokers speak only to the controllers that their memory lists, and the salvage may fall to another.
And a list from a branch in a later term passed for the latest, although a broker offered a later list, so two controllers each left the salvage to the other.

**Fix.** The log names every controller that is waited for. Brokers are referred to all that the latest metadata lists. A version is the latest only if it has the structural changes of all that brokers offer, and those are fetched.

**Cost.** A controller may fetch one version of the metadata for each branch.

**Tests.** `a_salvage_names_a_missing_controller_that_only_the_brokers_know_of` shows the first part. `a_salvage_hears_a_voter_that_only_the_brokers_disks_know_of` fails without either of the others.

**Review.** Read, and nothing was found. A referral only adds to those whom a broker tries while no controller answers it. The broker still ignores metadata of another cluster, or of an older term.
The review's 13 reproductions about metadata hold.
