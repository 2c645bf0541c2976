# A deleted topic's name could be used again while its cut-off holders still acknowledged writes to it

Status: fixed, lost data

Fixed. Lost data. What [holding the name](cut-off-brokers-commit-to-a-deleted-namesake.md) had left. Found by a tester of that fix.

**How it showed.** All the holders of a partition were cut off from the other nodes, but not from clients, and its topic was deleted. A new topic still got the name, and writes that those brokers acknowledged under it were lost, in three cases:
a firewall refused the controller's connections; the controllers were emptied or restored after the deletion; or an unclean election came before it.

**Cause.** A broker whose address refused connections passed for dead. The note of the deletion was not in the brokers' copies of the metadata. And it listed only the holders of the moment.

**Fix.** [One lease](../one-lease.md), which depends on no note, no holder and no refused connection.

**Tests.** `emptied_controllers_free_no_name_that_cut_off_brokers_still_serve` and `a_refused_connection_does_not_cut_a_brokers_lease_short`.
