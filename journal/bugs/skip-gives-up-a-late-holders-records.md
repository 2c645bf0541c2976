# Restored controllers skipped the records of a late holder whose new follower was emptied or absent

Status: fixed, wrong answer

Fixed. Lost data. What was left of [empty disks that passed for a heard broker](empty-disk-passes-for-a-heard-broker.md). Found by a tester of the promises, on real processes. The case of an absent follower was found by its fixer, by reading.

**How it showed.** After the controllers' backup, a partition was moved to a fourth broker, and its leader acknowledged records with that one. Every node was killed, the controllers were restored, and the fourth broker's disks were emptied.
The leader started 18 s after the rest, with intact disks. By then the partition had skipped offsets, and 2,371 acknowledged records lay in the skip. The leader's disks were refused, since [the histories had parted](diverged-metadata.md), so two other partitions stayed offline.

**Cause.** There were two. A broker that had shown only new disks was not counted among those with which an absent holder could have gone on, although a new disk has seen no metadata.
And where the count did find enough such brokers, the partition still skipped after 10 s, unless they were all its holders.

**Fix.** A broker is counted while any disk that it had before the quorum's restart has not been shown (`count_unheard`). If min ISR brokers are counted, and at least two, a partition waits for its absent holder or for `hawser remove-broker`
(`is_skip_due` in `controller/src/rules/rivals.rs`).

**Cost.** Availability, after two failures. With the defaults, once the controllers and all of a partition's brokers have restarted, it stays offline while a holder is absent and any other broker of the cluster is absent too, has been removed since,
or has a disk that is emptied or does not open. That used to cost 10 s and a skip. `hawser status` names the holder and the command. One dead broker alone, or emptied brokers alone, still need no operator.
An emptied holder costs the longer skip and its 10 s if another broker has lost a disk too. No format has changed.

**Limits.** A holder that could have gone on alone, or only by settings or brokers that the backup lacks, is still given 10 s and then a skip: the nodes that are present see only one dead broker. That is [an open bug](skip-gives-up-a-lone-holders-records.md).
While one partition waits, the repair of another can still [part the histories](diverged-metadata.md).

**Tests.** `restored_controllers_wait_for_a_holder_whose_new_follower_is_back_with_empty_disks` and `restored_controllers_wait_for_a_holder_whose_new_follower_is_absent_too` fail without the fix.
`a_partition_with_an_emptied_holder_goes_on_as_soon_as_no_broker_is_absent` and `one_dead_broker_holds_up_no_partition_after_a_restart_of_the_quorum` are the controls.
Four stories had demanded an unaided skip here. They now demand the wait and its advice, and the skip after the holder's removal (`give_up_on_a`).
`a_partition_that_waits_for_brokers_after_a_restart_of_the_quorum_says_how_to_go_on` now removes both absent holders, and the partition that must go on meanwhile has no replica on either.
Seed 2784 met the cost, with a dead disk on one broker and an emptied one on another. The simulator's operator now runs `remove-disk` in that case too. It goes by the disks that the simulator has destroyed or emptied, and not by the controller's count.

**Review.** On real processes, with the follower emptied or absent, the partition waited and then served the late holder's record. Before the fix it skipped. With an emptied follower, reads resumed only after `repair_grace`, and `remove-disk` could not tell its old disks from the new.
One dead broker, dead disk or emptied broker beside a clean restart healed unaided. So did a dead broker after an earlier change of a disk or removal of a broker. After two failures, the commands that the status named ended the wait in five of five cases.
But a disk that was drained and retired long before counts as unheard after every restart, so one dead broker or disk then needed an operator. Before the fix a dead broker did not.
The five stories are as strict about offsets as before. The simulator's operator goes by the controller's own list of unheard disks, so it would excuse that regression.
A second reader checked the operator that goes by the simulator's own disks. It no longer trusts the controller, but it is not as strict. Any start of one controller counts, and so does a disk that was shown afterwards and died later,
or that had failed and been rebuilt long before. So it helps in more runs with two lost disks, and would still excuse [that regression](retired-disk-counts-as-absent.md) for a failed disk, which only its story guards. With one lost disk it helps no more than before.

The operator has since been made stricter (`sim/src/world/restarts.rs`). Only a restart of the quorum counts, which shows as a skip of terms after a controller has restarted. A disk that was then out of use and had no replicas does not count.
And the status must name `hawser remove-disk` with that disk for the waiting partition. A controller that went on counting a disk after it had been shown would still be excused if that disk was lost later.
The older case, in which another holder has crashed, is unchanged. A draft asked for the status's advice there too, and [seed 1406 failed](../past-verification.md#runs-on-the-last-code).
A third reader agrees that it is stricter, with one exception: once any controller has restarted, every later jump of more than eight terms counts as a restart, whatever caused it.
