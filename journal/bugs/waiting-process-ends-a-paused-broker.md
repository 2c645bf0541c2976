# A second process that was kept waiting still made the paused broker exit

Status: fixed, other

Fixed. A stall. The rest of the review's R25. Found by a reviewer of [the first fix](second-process-displaces-a-paused-broker.md), and reproduced with real processes.

**How it showed.** The second process was not registered, but the rightful broker still exited when it woke. The controller also repeated its warning dozens of times.

**Cause.** The second process's link had been admitted, and had drawn the id's address to itself. So the controller's probe found that process, and took the rightful one
for the duplicate.

**Fix.** A controller that puts a registration off goes back to the registered address. It tells no process to exit on the strength of an address that only a link has
claimed. The warning is given once.

**Cost.** While the registered process is silent, each further attempt of the other waits 2 s for a probe.

**Tests.** `a_silent_broker_that_wakes_in_time_keeps_its_id_from_a_process_with_other_disks` failed before the fix.

**Review.** [The end of the second process still passed for the first one's](second-process-end-frees-an-id.md), which is fixed. By reading, a broker that has moved with its disks is put off only until its old process is fenced,
and then for at most one more probe. The tests with real processes were run again.
