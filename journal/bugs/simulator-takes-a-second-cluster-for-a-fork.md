# The simulator took a second cluster for a fork of the metadata

Status: fixed, other

Fixed. A fault of the check. Seeds 1000000990008289, 1000001000011404 and 1000001000008553.

**How it showed.** The only founder of a cluster had been removed from its quorum. It and one broker were then emptied, and started with files that listed only the founder. They began a cluster of their own,
[as they must](../../docs/runbooks/disaster.md#two-histories): nothing that they had or heard told of the first. That one went on unharmed, and neither took anything from the other.

**Cause.** The check told logs apart only while it expected lost decisions, which it does not for a removed controller. So it compared index 4 of the two. It also told them apart by their terms, which can be equal.

**Fix.** It goes by the id of the log. A second cluster fails the run unless decisions may be lost, or none of its controllers is one of the first's.

**Test.** `a_cluster_that_a_removed_founder_begins_with_an_emptied_broker_leaves_the_first_alone`.
