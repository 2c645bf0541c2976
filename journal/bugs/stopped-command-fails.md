# A command that was stopped and continued failed

Status: fixed, other

Fixed. A stop. Found by pausing `hawser verify`.

**How it showed.** After `SIGSTOP` and `SIGCONT` it said that a broker "did not answer: Interrupted system call".

**Cause.** Linux fails a read with a timeout when its process is continued, and the command took that for the broker's fault.

**Fix.** A read from a broker's Kafka port is made again. Requests to a node's HTTP port go through a library, which by reading does the same.

**Cost.** None.

**Tests.** `a_read_that_a_signal_interrupts_is_made_again` failed before the fix.

**Review.** `verify`, `status` and `topic list` were each run 20 times against one idle broker, while being stopped and continued without pause. Before the fix 47 of the 60 runs failed, and with it none. TLS was not tried.
