# A deleted topic's name can be used again while its cut-off holders still acknowledge writes to it

Open. Lost data. What [holding the name](cut-off-brokers-commit-to-a-deleted-namesake.md) has left. Found by a tester of that fix.

**How it shows.** All the holders of a partition are cut off from the other nodes, but not from clients, and its topic is deleted. A new topic still gets the name, and writes that those brokers acknowledge under it are lost, in three cases:

- A firewall refuses the controller's connections, instead of dropping them.
- The controllers are emptied or restored after the deletion.
- An unclean election came before the deletion.

**Cause.** A broker whose address refuses connections passes for dead. The note of the deletion is not in the brokers' copies of the metadata. And the note lists only the holders of the moment, not those that an election gave up.

**Fix.** None has been tried, for lack of time. A broker that has ended could stop counting, but then a dead last holder would keep its topic's name. The note could be part of the metadata, and list every former holder.

**Until then.** Do not create a topic again while `hawser status` shows one of its former brokers as down, unless that broker has been stopped.

**Test.** `nor_by_controllers_that_were_emptied_since` is expected to fail. The other two cases were shown only on real processes.
