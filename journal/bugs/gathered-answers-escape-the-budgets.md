# Answers that were still being gathered were charged to no budget

Status: fixed, other

Fixed. Exhausted memory. Found while the bound in `docs/limits.md` was derived.

**How it showed.** In `hawser-bench memory`, 500 connections that fetched 16 partitions from disk took a broker to 5.5 GiB. 500 that listed groups with long names took it from 1.3 to 7.8 GiB.

**Cause.** An answer was charged only once it was complete. A disk serves connections in turn, so every Fetch held nearly all its records before any was complete. Any number of ListGroups and ListTransactions
could gather their rows at once, and each could be as large as all that the coordinators hold.

**Fix.** A Fetch that reads from disk is charged for its shares, to a budget of 256 MiB. When that is used up, it reads up to 1 MiB of a single partition, and so has nothing to wait with.
Those two listings go through the lane for admin reads, four at a time, and were refused beyond 128 MiB. The same floods now reach 1.0 and 1.9 GiB.

**Cost.** When a dozen of one client's Fetches each wait for 16 MiB, its others get one partition at a time. If a first batch is larger than its share and finds no memory, it is read again after the Fetch's other partitions.
While no controller is up, a listing may wait behind DescribeConfigs requests.

**Tests.** `fetches_that_wait_for_the_disks_together_gather_only_so_much_and_each_gets_records` and `only_a_few_listings_of_groups_are_gathered_at_once`, each seen to fail with its limit taken out.

**Review.** A first batch that found no memory was dropped, and the Fetch came back empty. While other clients kept the budget that full, a consumer whose batches exceed its limit for a partition made no progress.
The batch is now read again once the Fetch waits for nothing else, and the first test demands a batch in every answer where it used to demand an empty one.
The refusal of a huge listing was [a bug of its own](huge-listing-is-refused.md). A second reader found nothing in the repeated read: it happens at most once, and a replica that has gone meanwhile fails it like any other.
