# Of five controllers, a salvage can race an election, and the metadata forks

Open. A stop: the brokers exit, and their disks are refused but left as they are.

**How it showed.** In seed 1000005500001521 on `6d8637f2`, three of five voters were emptied. One survivor heard all three, and salvaged the log. Two of the emptied ones had meanwhile ended their survey,
and elected the other survivor, which committed changes. The salvage had drawn the later term, so it won 0.8 s afterwards, without those changes.

**Cause.** A salvage is one controller's decision, and binds no other until its report has arrived. An emptied voter that does not hear the third sees no lost majority, and votes.
With three voters it must hear all. If the election draws the later term, the salvage is dropped and nothing is amiss.

**The way out.** The status names `hawser controller recover --from BROKER`, which [keeps the brokers' history](../../docs/runbooks/disaster.md#two-histories). That was not tried in this case.

**Why it is open.** It was found too late for a change to the quorum. The voters could promise, with their findings, to vote in no term that the round does not know of, as in the first phase of Paxos.
The model treats the controllers as one node, so it needs extending first.

**Test.** `a_salvage_that_an_election_has_overtaken_is_given_up` is expected to fail.
