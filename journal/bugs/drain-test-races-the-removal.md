# The test of a drain whose broker is removed could see the drain succeed

Status: fixed, other

A race in `nor_is_a_drain_whose_broker_is_removed`, which failed once in a full run.

**Cause.** The test kills the paused broker and then removes it. By the controller's log, all nine moves ended after the kill and before the removal. A command that looks in between rightly succeeds.

**Fix.** The command is paused from before the kill until after the removal. The assertions are the same.
