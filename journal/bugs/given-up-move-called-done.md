# `hawser move` said "Done" of a move that was given up

Status: fixed, wrong answer

Fixed. A wrong answer. The review's shell 11.

**How it showed.** A partition was moved to a broker that stayed down. The controller gave that target up, and the command printed "Done" and exited with 0. The replicas had not moved.

**Cause.** The command waited only until the status no longer listed the move. A move also leaves that list when it is cancelled, or when a repair replaces its target.

**Fix.** Once the move has ended, the command asks the controller for the plan of the same move. Unless that plan is empty, it fails.

**Cost.** One more request at the end of the command.

**Tests.** `a_move_that_is_given_up_is_not_called_done`, which fails on the binary of ab53891.

**Review.** Read only.
