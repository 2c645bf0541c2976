# The runbook for two histories of the metadata lost records

Status: fixed, lost data

Fixed. Lost data. Found by following the runbook.

**How it showed.** It emptied the disks of the history that was given up. A topic with one replica, older than both histories, was then lost but for a dump, which names no topics and includes aborted records.

**Cause.** [Two histories cannot be joined](diverged-metadata.md), and the runbook served only one of them.

**Fix.** [It first starts copies of those disks as a second cluster](../../docs/runbooks/disaster.md#two-histories), which salvages its metadata from them. Trying that showed two more traps, which the steps now avoid.
Clients of the second cluster were sent to the first one's brokers, until those were removed from it. And refused brokers that were left running mixed the controllers' history into the salvage of their own.

**Cost.** A spare machine with room for those disks. Records that are copied back get new offsets.

**Tests.** No test in the repository follows a runbook. It was [followed with real processes](../past-verification.md#the-readme-and-the-runbooks-followed-by-a-new-user), keeping each history in turn, and every acknowledged record was read back.

**Review.** A newcomer followed it five times, and every acknowledged record was read back from one of the two clusters. In two of those runs step 5 left the controllers waiting for a loss to be accepted, which it did not mention.
The command that copies records failed for a topic that the cluster lacked, doubled those that both had, and turned tombstones into empty values. Read only: "empty the controllers" could be taken to mean all the disks of a node with both roles,
and a copied `[advertise]` would have sent the second cluster's clients to the first. The runbook now says all of this.
