# A DeleteGroups of 130,000 names helped to get a flooded broker fenced

Fixed. A stall. Found while the bound in `docs/limits.md` was measured.

**How it showed.** `hawser-bench memory --together` got its broker fenced once in each of three runs, on a machine that had three times as much work as cores. In a profile of the third, one step
took 1.6 s, of which about 0.7 s were processor time. Most of it went to a DeleteGroups of 130,000 groups that did not exist, and the rest to a DescribeGroups of as many.

**Cause.** Only the tombstones of a DeleteGroups were limited, and a group that does not exist has none. But it takes microseconds to find that out.

**Fix.** The groups beyond 16,384 are answered `COORDINATOR_LOAD_IN_PROGRESS`, as those beyond the limit on tombstones are. The one run since then had no fencing.
A large listing can still share its step with another large request.

**Cost.** A client that deletes more groups at once must ask again for the rest.

**Tests.** `a_client_must_ask_again_for_the_last_of_very_many_groups_to_delete`.
