# Of five controllers, a salvage could race an election, and the metadata forked

Status: fixed, wrong answer

Fixed. A stop: the brokers exited, and their disks were refused but left as they were.

**How it showed.** In seed 1000005500001521 on `6d8637f2`, three of five voters were emptied. One survivor heard all three, and salvaged the log. Two of the emptied ones had meanwhile ended their survey,
and elected the other survivor, which committed changes. The salvage had drawn the later term, so it won 0.8 s afterwards, without those changes.

**Cause.** A salvage is one controller's decision, and binds no other until its report has arrived. An emptied voter that does not hear the third sees no lost majority, and votes.
With three voters it must hear all. If the election draws the later term, the salvage is dropped and nothing is amiss.

**Fix.** The salvage gives way. It stores the end of the furthest log that it knew of, and every vote, report and finding says where its sender's log ends. Until it is elected, a salvage that meets a voter's log
between that end and its own start is dropped, and its controller goes on as an emptied one. Any majority that could elect it includes a voter that has what the other leader committed.

| option | why not |
|---|---|
| Voters promise, with their findings, to vote in no other term | The promise must outlive a restart, and these voters' disks are the ones being lost |
| An emptied voter counts no other emptied one, and so waits for all five | One that was emptied first, and ended its survey before the others were, can still vote. Restored voters look whole |

**Cost.** A controller that an operator has gone on without, and that returns with a further log before the salvage is elected, undoes the salvage. The controllers then recover again, with it.

**A second cause.** Restored voters that never heard the salvager may elect in a term below that of its old log, and the salvage took their log for one that it knew.
From feature level 5 on it stores the end that each voter reported, and also gives way to a log that has gone on from there. That was found by reading, and has not been staged on processes.
The model still treats the controllers as one node, so the argument is not model-checked.

**Test.** `a_salvage_that_an_election_has_overtaken_is_given_up` was expected to fail. `a_salvage_gives_way_to_a_voter_that_has_gone_on_in_an_earlier_term` shows the second cause.
