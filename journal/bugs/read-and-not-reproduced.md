# Bugs that were found by reading, and have not been reproduced

Listed. None has a test yet. Each gets a file of its own once it has been reproduced, or shown to be no bug.

| the review's | what may happen |
|---|---|
| R2 | A backfill of unsorted history on a slow disk is very slow |
| R9 | With the journals' reservations used up, a new leader gives no end offset |
| R10 | A full replica of a partition that has no leader frees nothing by retention |
| R18 | Saving, loading or expiring millions of producers is one step, which costs a failover |
| R19 | Creating tens of thousands of partitions, changing many configs, or a flood of empty batches holds up other writes for seconds |
| R20 | A large request on a slow link is dropped while others want its memory |
| R21 | Listings and the deletion of a large group take the broker's thread, and budgets are shared by connection and not by user |
| R22 | A compacted topic's list of aborted transactions only grows |
| R23 | Batches that expand enormously delay the compaction of other topics |
| R25 | A second process takes a broker's id after a pause of 2 s, and the rightful one exits |
| R26 | Heartbeats share a saturated link, so overload can cause a failover |
| shell, smaller things | `hawser verify` says that all agree on a compacted topic although one replica lacks a key's latest record |
| shell, smaller things | An error message or a quota that quotes a very long name cannot be encoded |
| shell, smaller things | A Produce without idempotence whose connection has closed can be appended after later writes |
