# A broker whose core a neighbour takes adds 20 ms to every write that it follows

Status: open

Found by a tester, as a regression of [stretched rounds](../tidewaters-shape.md#rounds-that-follow-the-cores). Seven brokers had 60 quiet connections each, and one shared its core with six busy loops. The median write took 21 to 24 ms, against 3 to 4 on `a4ebb887`, in two runs each.
Three loops did not do it, nor did six without the quiet connections. The broker was not marked as slow.

**Cause.** The broker goes by its wait for a core, and cannot tell whether longer rounds will shorten that. They do only if the queue is of its own threads or of other brokers'. With more than four disks to a core its beat is then 32 ms, which by arithmetic could get it marked.

**A cure,** untried. Keep a stretch only if the wait falls, as the spacing of commits is kept on trial. No test is written.
