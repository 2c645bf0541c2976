# Over TLS, a command died without a word after a broker's restart

Status: fixed, other

Found by a tester. `hawser produce` ended by SIGPIPE after 3,260 of 6,000 lines.

**Cause.** The command gave SIGPIPE its default action, for `| head`. Plain sockets are written with `MSG_NOSIGNAL`, but TLS uses `writev`.

**Fix.** SIGPIPE stays ignored. The one module that prints ends the process by that signal when its own write meets a closed pipe.

**Test.** `a_closed_output_ends_a_command_quietly_and_a_closed_socket_does_not`.
