# Four recipes left out a step or a warning, and a log line blamed a suspension that had not happened

Status: fixed, wrong answer

Found by a tester of the operator's tools, who followed them word for word.

**How it showed, and the fix.**

- After a controller's change of address, `systemctl restart` blocked, since that node is not ready until another has restarted. The recipe now has `--no-block`.
- Retiring a node with both roles ended in DEGRADED. The recipe now removes the controller too.
- A disk that had never opened was still listed as failed after `hawser remove-disk`. The recipe now says to take it out of `disks`.
- `hawser disk dump --records` prints the records of aborted transactions too, which nothing said.
- When the controllers had recovered their metadata, running brokers logged that their clocks had missed time. The line now names both causes.

**Cause.** The recipes had not been followed in these layouts.

**Cost.** None.

**Test.** None: only words have changed.
