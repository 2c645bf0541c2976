# A probe's byte can crash KafkaJS

Status: open

Found by a tester of the stock clients on `885b8202`. It takes a kill or a cut in the moment between a probe and its answer.

**Cause.** A probe sends the answer's first byte ahead. KafkaJS keeps a partial frame across connections, reads the next answer one byte off, and throws in a socket's handler.

**Narrowed.** A consumer's first commit is no longer probed if it follows a SyncGroup, and the wait for a closure comes before the byte. Neither has been run against the tester's script.

**What is left.** An overtaken commit, an admin client's first or overtaken change, and a producer's first call are still probed. Without the byte, a request that a cut has held up would pass.

**Rejected by argument.** TCP's urgent byte would be acknowledged without entering the client's stream. But a firewall that clears the flag makes it part of the stream, which would spoil every probed answer for every client. No test shows the crash.
