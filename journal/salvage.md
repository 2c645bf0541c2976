# When the controllers have lost decisions

Date: 2027-01-04. Status: current, but the option that it rejects first is now [used](metadata-on-every-disk.md). First written with the code of commit 26b9f9a.

**Problem.** A torture story cut the power to one controller and all brokers, and then wiped the other two controllers.
In the 30 ms between, those two recorded a failed disk, and a broker wrote under that decision. The third controller
refused to lead, for good. We narrowed the story, which was wrong: the cluster was dead with every record intact.

Reading the guard again showed worse. Two emptied controllers and the third counted as "all three", so if no broker had
spoken yet the third simply carried on, and could give out epochs and incarnations again.

## Options

| | |
|---|---|
| every disk keeps the metadata that its writes rest on | only reasoned about. It would cover every case, for 12 MB on each disk of a large cluster and a sync before every failover |
| take the metadata from a running broker | used. Alone it does not save the story: after a blackout a disk knows only *how far* the metadata went |
| carry on from the older state, on an operator's word | used as the last resort. The operator cannot know what is missing |
| the same unasked, when what is missing is known to be harmless | used. It needs one more position in each disk's witness |

A witness now also says when the metadata was last **reshaped**: changed by more than a failover. A failover moves leaders,
follows brokers and disks, and takes trust away from copies. So if only failovers are lost, the older state names every copy,
and its holders include all the true ones. Comparing them finds the committed records, as after any power cut. A copy that
*joins* counts as a reshaping for that reason.

At first so did any change of members. The restored story then failed on its third run: within 12 ms of a disk's
failure, the two doomed controllers had begun to repair it. A new copy that has not joined holds nothing that others lack, so
beginning a move no longer counts.

## How

1. A controller that has had no leader for 3 s asks the others how far their logs go (`quorum/inquest.rs`). It acts only if
   all answer, and either most are empty or none reaches a decision that it knew of before it asked.
2. The one with the furthest log takes that, or a running broker's metadata if it is later (`quorum/recovery.rs`).
3. It waits for every broker that was running, and for most of all. If one is missing, or has seen a later reshaping, it
   logs what is at risk and the number that accepts it.
4. Epochs, versions, ids and the log's index leap by 2^20, and by one more for each lost entry. Producer ids go on
   [from the new term](bugs/two-processes-share-a-range-of-producer-ids.md). Every holder becomes doubtful and no partition has a leader (`ledger/salvage.rs`).
5. That is its snapshot, in a fresh term. Raft does the rest.

A controller that is gone for good has no case of its own. Giving it an empty disk is the operator's word that it is gone.

**What it cannot catch.** A reshaping that no surviving disk or process has seen. And a copy that a lost decision let go is
a holder again until its next leader has spoken, so if the true holders' disks are lost as well, it leads unasked.

## Checks

Ten simulator stories (`salvage.rs`), each run once on 100 seeds. At first two of 40 seeds failed, through the stories'
own fault: they stopped the third controller before it had learnt of the topic, or even of the cluster. The check that no
holder lacks committed records has one exception, which only these stories switch on: a doubtful holder in the salvaged
state itself. The random faults still harm only one controller's disk. The torture story is back in its first form, beside
the narrow one, and passed 45 runs of 45 on a machine at a load of 200.

Following the runbook by hand found one more fault. A copy of a controller's disk lost its last topic, because that entry
was not yet marked as committed. When a loss must be accepted anyway, the whole log is now kept.
