# A cluster is founded only on a command

**Problem.** Nodes on empty or unmounted folders [founded a second cluster](bugs/empty-broker-founds-a-second-cluster.md), which acknowledged offsets 0 to 4 a second time. No rule of the nodes' own can tell them from a new cluster's.

Only the chosen option was built. None has a cost that could be measured.

| option | verdict |
|---|---|
| A setting, or a flag of `hawser node` | It ends up in a unit or a chart, and is then given at every start |
| Format every disk, as Kafka does | A node with an emptied disk would no longer heal unaided, and scripts format at each start for that reason |
| A request to a running controller | It needs the admin's password and the certificates, also in `cluster up`, and an open cluster's port takes it from anybody |
| **A file on one controller's disk** | Chosen. Whoever can write the disk may give it, before or after the start. It goes with the disk if that is emptied or not mounted |

**The rule.** A controller whose log lists no broker stands for election only with the order. The others vote for it as before, so no message changed. The order lasts until the first broker's registration is committed, so a crash
in the middle of a founding needs no second command. A log that lists a broker needs none, so neither does an upgrade or a restart.

A founding still takes all the configured controllers and a broker, waits for a broker that is opening used disks, and gives others 0.8 s to object. None of that founds anything now: it only catches most mistaken commands.
To delete the 0.8 s was tried. It shifts the timing of every simulated run, and four stories then failed, which were not all traced:
`a_new_cluster_waits_until_a_founder_whose_disk_died_at_its_first_write_is_replaced` counts on that time, and in `a_transaction_that_is_open_when_the_producer_state_is_lost_is_left_to_the_operator` the checks do not let an unclean election
that loses no record end a repair. The others were `a_recovery_that_gives_up_a_history_lists_what_it_has_undone` and `writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move`.

**What is left.** An image of the disk that is taken between the command and the founding has the order in it. A command that is given by mistake, while no node with the metadata runs, still founds a second cluster.
The simulator's reckless operator does that after each disaster, so the way back stays tested. In every other run a second cluster fails the checks.

## A bare mount point

A node with one disk has nothing to go by once that is not mounted, so the knowledge must lie elsewhere.

| where | verdict |
|---|---|
| The labels of the node's other disks | No help with one disk, or with none mounted |
| The metadata | A node could format nothing until it heard the controllers, which is when their own disks are missing too |
| **A file outside the disks** | Chosen: `node-ID.mounts`. To lose it costs only this check, until the next start with the disk |

A node that may not write there, as in the chart, says so in its log and goes by `/etc/fstab` alone. A container does not start without its volumes.
