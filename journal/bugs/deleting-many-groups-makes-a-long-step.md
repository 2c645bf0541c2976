# A DeleteGroups of 130,000 names helped to get a flooded broker fenced

Status: fixed, other

Fixed. A stall. Found while the bound in `docs/limits.md` was measured.

**How it showed.** `hawser-bench memory --together` got its broker fenced once in each of three runs, on a machine that had three times as much work as cores. In a profile of the third, one step
took 1.6 s, of which about 0.7 s were processor time. Most of it went to a DeleteGroups of 130,000 groups that did not exist, and the rest to a DescribeGroups of as many.

**Cause.** Only the tombstones of a DeleteGroups were limited, and a group that does not exist has none. But it takes microseconds to find that out.

**Fix.** It looks at 1,000 groups in each step. A large listing can still share its step with another large request.

**Cost.** A millisecond for every 1,000 groups.

**Tests.** `any_number_of_groups_is_deleted_by_one_request_in_slices`.

**Review.** The first fix answered the groups beyond 16,384 with `COORDINATOR_LOAD_IN_PROGRESS`, and one run of the flood with it had no fencing. But a client that repeats its whole request never got past them, so the slices replaced it.
With them, five of the nine floods together, this one among them, had no fencing in one run of 30 s. All nine were not run again.
The limit on tombstones has no such fault, since a group that has been deleted writes none.
A second reader found nothing in the slices. The rights that a request had when it came hold for all of them.
