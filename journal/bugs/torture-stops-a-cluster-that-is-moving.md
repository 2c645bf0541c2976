# Torture stopped a cluster in the middle of a move, and called the unfinished replicas broken

Status: fixed, other

Fixed. A fault of the test. Found by a failed run of that test.

**How it showed.** `seeds::seed_2` failed once, on a machine with a load of 190. Three replicas on one disk lacked their last 2,000 records. The leaders served every record.

**Cause.** Torture waited for all moves to end, and then for 77 s for its readers. Meanwhile the busy machine stalled a real disk. The cluster rebuilt that disk's replicas
on the broker's other disk, and then began to even out the load. Torture stopped the cluster 8 s into those moves, and read their targets as if they were complete.

**Fix.** Torture waits once more for every disk to be online and every move to end, just before it stops the cluster. No check was changed, and a move that never ends still fails the run.

**Cost.** A few seconds for each run.

**Tests.** None of its own: the cause is taken from the controller's log of the failed run.

**Review.** The logs bear the cause out. Six moves began 8 s before the stop and three of them ended. The three faulty replicas were on the disk that had stalled,
and the same broker had each of them complete on its other disk. The test is as strict: the new wait can only fail a run, and every replica is still read and compared.
It gives the cluster about 3 s more to mend itself, after a wait of the same kind and a passed `hawser verify`.
