# Bugs in the test suite itself

Date: 2027-01-04. Status: a record of what was found.

A test that fails now and then teaches everyone to run it again. These did, or could have.

## A reserved port was still taken

One CI run failed with `EADDRINUSE`, binding a port that the harness had reserved a line earlier.

The harness found out whether a port was free by listening on it and closing the socket. Tests run as
threads of one process, and start other processes. Between its `clone` and its `exec`, a child has a
copy of every socket, close-on-exec or not. So the probe could go on listening after we had closed it.

With four threads starting `true` in a loop, a test that binds what it has reserved failed 90 runs of
100. The probe now binds with `SO_REUSEADDR` and never listens, which stands in nobody's way: 0 of 300.
The lock on a block of ports is inherited in the same way, but that only makes the next caller take
another block. The failed test also expected its own listener to be gone once dropped; it now keeps it.

## "stopped" was not the last line

A test took a node's last line of log for proof of a clean stop. In 2 runs of about 20 on a busy machine, another
thread logged a peer's end just after it.

## Without root, a skipped story failed

The stories that cut networks or mount file systems say that they are skipped, and were then judged on their empty
history: "no copy was read". Nobody had run the suite as an ordinary user. kcat and the browser also needed root to
install; they are now unpacked under `target/`.

## A stalled disk looked like rest

A trial ended with gaps in copies on one disk. They were the targets of moves that the balancer had begun half a
second before the cluster was stopped: the disk had counted as stalled for 5 s after its fault, the balancer had waited for
it, and the trial had taken that for rest. A trial now waits until every disk is online before it looks for rest.

## A blackout that two controllers outlived

A story cut the power to one controller and all brokers, and then wiped the other two controllers. In the 30 ms between, those
two recorded a failed disk, and a broker heard of it. With the only two copies of that decision gone, the third controller
rightly refused to lead. We changed the story to wipe first, which only hid a cluster that was dead for good. The controllers now
[salvage the metadata](salvage.md), and both forms of the story run.
