# A second look at the controllers' quorum

Date: 2027-01-04. Status: current.

The quorum had just been moved to [`noraft`](noraft.md) and given [changeable voters](changing-voters.md). Someone who wrote neither
read it, and the library's `node.rs`, against the code of commit 1129887.

## Found

**A follower could stay behind for good.** After a rejection the leader resumes from the follower's commit index, and sends at most
256 entries beyond what the follower has acknowledged. A follower acknowledges only the end of its log. If that end was an entry
that the leader lacks, more than 256 entries further on, neither side moved again before the leader's next snapshot. The follower still
answered heartbeats, so it was not reported as missing, and a leader that needed it for a majority committed nothing. A deposed leader
with a slow disk could have such a log. The leader now sends on whenever a follower already has all that it was sent.
`a_follower_catches_up_although_its_log_diverges_far_beyond_its_commit_index` failed before that.

**Two safeguards had no test.** Each now has one in `quorum/log_tests.rs`, which failed with the safeguard taken out. Counting an
acknowledgement beyond the leader's own fsync commits entries of an earlier term too soon, as in figure 8 of the Raft paper.

## Different from before

- A new cluster needs all of its controllers, where a majority and one broker used to do. We kept that. Under the old rule, two of
  three nodes that had each lost both a controller's and a broker's disks could found a second cluster while the third was down.
- With five voters and one down, the wait of 0.8 s is an addition. The old code went on at once, with the same reports.
- A restart with a longer `controllers` list no longer adds voters. It loses nothing, and `hawser controller add` then works.

## Read, and not tested

If every controller in a list is empty, and the one with the highest id was never added to the cluster, no salvage begins: the task falls to
that controller, which declines it. The runbook asks for an up-to-date list, which avoids this.

## Read and found sound

Votes and requests for votes wait for their fsync. An acknowledgement names only what is durable, also after a truncation or a
snapshot. Read confirmation uses no lease, and takes no serial number from another term. The library truncates without asking for a
write, but only entries that cannot have been committed. The store zeroes and fsyncs a file before it gives it the log's name, so no
frame of an older log can follow a newer one, and a block of zeros fails the checksum. Corruption of the very last write still looks
like a torn write, and the guard treats both as an old disk.

A throwaway variant of `no_acknowledged_decision_is_lost_under_random_faults` added paused controllers, slow disks, and a disk that is
emptied, restored or corrupted while other faults last. With three and five voters it passed 2,602 seeds, and 1,218 with a window of 2
entries. Its first runs failed through faults of the test: it did not wait for slow disks, and the stories' world reorders the writes of a
paused controller.
