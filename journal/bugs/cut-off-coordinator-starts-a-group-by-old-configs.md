# A group starts by its old configs if its coordinator has not heard of the new ones either

Status: fixed, lost data

**Found by** the model that fixed [the same for a leader alone](share-leader-goes-by-old-configs.md).

**How it shows.** `share.auto.offset.reset=earliest` is confirmed through one broker, while the partition's leader and the group's coordinator are both cut off from the controllers. In a cluster of three they must be one broker: with two of them cut off, the change of the config timed out. A first fetch in that second or so starts the group at the end. A reset brings the jobs back.

**Cause.** The coordinator compares a leader's configs with its own metadata, and nothing shows that to be current.

**Rejected.** To store the start only after a barrier. The same cut would then leave a start of `latest` unstored, and the next leader would skip the jobs that were written meanwhile.

**Fix.** The start is stored at once, with the config that it was found by, and nothing is delivered yet. Whichever leader has it then passes a barrier, one for all its new queues, or hears from most brokers if no controller answers. It keeps the start if that config is still in force, and otherwise finds it anew. Below feature level 7 the config is not stored, so only the first leader can do that.

**A fault of that fix.** A tester killed the leader before it had confirmed a start of `earliest`, and set `latest` much later. The next leader took that for a change which the first had missed, and skipped all ten jobs.
The two cannot be told apart, so a start that is found anew is now never later than the stored one. An unheard change to `latest` therefore delivers old jobs. The test is `a_later_change_of_the_configs_moves_no_unconfirmed_start_past_a_job`.

**Cost.** A group's first delivery from a partition waits for a round trip to the controller, or for some seconds if none answers. Its state is written once more.

**Tests.** `no_start_is_found_while_neither_the_leader_nor_the_coordinator_has_heard_of_the_configs`, `the_next_leader_keeps_an_unconfirmed_start_unless_the_configs_had_changed`, `a_group_starts_while_no_controller_answers`.
