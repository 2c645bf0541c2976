# The command line and the runbooks

Date: 2027-01-04. Status: current. First written with the code of commit 9bfbd44.

## A client of our own

`produce`, `consume` and `group` speak Kafka's protocol through the codec that the broker already has. librdkafka would have
brought a C build, and a second way to log in. What that costs: `consume --group` does not join its group. It asks each
leader in turn and sleeps 100 ms when none has anything, which is simple and adds that much delay.

## Dumping a disk

A parser for each kind of file would have shown what is in the files, and would have had to follow every change of layout.
An operator wants to know what a broker would find, and much of that may be only in the journal. But recovery writes. So the
dump runs the real recovery over a file system that opens files for reading and keeps all writes in memory
(`storage/fs/overlay.rs`). It knows nothing of the formats. It cannot show a disk whose two checkpoints are both lost.

## What trying the runbooks changed

- A disk that had been drained and taken out left the cluster "degraded" for ever, and no command could mend that.
  A drained disk that is gone is now left out of the status.
- `hawser disk open` wanted the broker's HTTP address, which `status` does not show. It now takes the broker's id.
- A rolling restart needs to know when to go on. `status --wait` was added, and a node tells systemd when it is ready.
- A working disk cannot be unmounted until its broker restarts. We left that: a restart took a second.

In the last trial a producer wrote 2,000 records a second while a disk died, another was retired, two brokers and all three
controllers were replaced and every node was restarted. All 57,400 records were there once and in order, and a kcat group read each once.
The trial before it tried to drain a broker in the moment after a new one had joined, and was refused for want of room. The runbook
now starts the new one with a command that waits until it is ready.

MirrorMaker 2 could not be had where this was written, so its runbook says that it is untried. Kafka Connect, on which it runs,
could: 104,260 records arrived once each through `kill -9` of a broker and of the worker, and 1,380 aborted ones stayed hidden.
