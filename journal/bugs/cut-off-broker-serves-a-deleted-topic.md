# A broker that is cut off serves a deleted topic, even if a new one has taken its name

Open. A wrong answer. Found by a tester who cut links at random while topics were deleted and created.

**How it shows.** A partition's leader is cut off from the other nodes, but not from clients. The topic is deleted and created again. Until the cut ends, a client that gets its metadata from that broker reads the deleted records under the name of the new topic.
If all the holders are cut off together, they also acknowledge writes to the deleted topic, which are deleted with it. But [no new topic gets the name meanwhile](cut-off-brokers-commit-to-a-deleted-namesake.md),
unless one of them was removed, or in [three other cases](name-is-freed-beside-cut-off-holders.md).

**Cause.** Committed records are served without asking anybody, since a record that is committed stays so. Only the deletion of its topic undoes that, and the broker has not heard of it.

**Why it is open.** To the cut-off broker, this looks the same as the death of all other nodes, when it rightly serves what it has. So either it must stop serving in both cases, or the others must wait for it. Neither was built:

- A lease, or a confirmation of each read by the followers or a controller, would stop a partition's reads whenever the controllers and a follower are down. It would also have to hold back the deletion until the lease has run out.
- If a deletion or the next creation waited for every replica's broker, one silent broker of three would keep any name from being used again, until an operator removed it.

**Test.** `a_cut_off_leader_serves_no_record_of_a_topic_that_was_created_again` is expected to fail.
