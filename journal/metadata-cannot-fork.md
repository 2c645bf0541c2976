# The metadata cannot fork

**The problem.** Restored controllers went on with whichever brokers came first, after waits of 5 s, 30 s or five minutes. A later disk then showed a second history, and
`image/branches.rs` tried to merge the two. Three open bugs came from that, and about one reckless seed in 500 failed, so CI ran none.

## The rules

1. A structural change counts once half of the brokers have stored it. Only then is it acknowledged, and may a replica that it placed join an ISR. While fewer run, clients' changes are not made at all.
2. Restarted controllers elect no leader until more than half of the brokers have shown their own disks, or all have reported and [fewer than half show empty disks](bugs/late-mounts-fork-the-metadata.md). A broker that kept running shows its memory. A report must be [newer than the restart](bugs/late-heartbeats-vouch-for-a-restored-controller.md).
3. If one of those has seen more, the controllers recover from the newest copy once every broker and controller has reported, or on `hawser controller recover`.
4. A disk that comes later with other structural changes is refused, untouched and reported.

## The model check

`testing/model-check/src/metadata.rs` runs the real `broker_quorum` functions. Twelve planted weakenings are each caught. Restored disks [came later](bugs/salvage-passes-over-the-last-copy.md).

| brokers | added | disks each | changes | restores | emptied disks | states |
|---|---|---|---|---|---|---|
| 3 | 0 | 1 | 3 | 2 | 2 | 232,776 |
| 4 | 0 | 1 | 3 | 2 | 1 | 365,264 |
| 3 | 2 | 1 | 3 | 2 | 0 | 2,806,729 |
| 1 | 2 | 1 | 3 | 2 | 1 | 486,991 |
| 3 | 0 | 3 | 2 | 1 | 1 | 180,364 |

It refuted the first two designs for added brokers, each with two restores:

- The brokers whose registration had not counted yet (*newcomers*) were to be noted by the controllers alone. A recovery forgot them, the new broker's word then made a change count, and the older backup missed it. So the list is in the metadata that brokers store.
- Only rule 1 asked for half of each earlier set of brokers. But a backup may list newcomers that the surviving history never had, and they then made the majority of rule 2. So both rules go through every such set.

It also showed a limit that was wrongly thought incurable: if every broker that a backup lists, and that had stored a change, is emptied, nothing tells of a later broker that has it. The promise is made only for listed brokers then,
and not at all if a backup that lists the forgotten broker is restored afterwards. The model found both with one broker that becomes three, and assumed them away until empty disks stopped counting as reports.
It leaves out Raft, removed brokers, failed disks and the operator's command. The simulator has those.

## Options

- **Wait in the active controller, or before the election?** A leader commits the end of its log and registers brokers, so it has begun a branch before it has heard anyone. That branch is what the merge was for. Waiting before the election removes both.
  The price is that no broker is registered meanwhile, so the standbys tell the brokers why, and a broker opens its Kafka port to the command line alone. With authentication it does not, since it would refuse real users' logins.
- **A late disk that has seen only lost failovers.** To refuse it would strand acknowledged records whose partition had rightly waited for it. Its structure is the controllers' own, so it is one history: once all have reported, they salvage their own log, which leaps every epoch.
  For that to be sound, placing a replica and skipping offsets are now structural.
- **Full disks** can store nothing, and it takes a deletion or a new broker to free them. A broker whose disks are all full counts by its memory, but [not toward an acknowledgement](bugs/setting-acknowledged-on-full-disks-is-undone.md).
- **Founding.** A broker that joins before the first topic is no newcomer, or the death of the first broker would stop a new cluster. A backup from before the first topic may therefore list too few brokers.
- **Two stores on one node** were ranked by their logs. Now the controller does not start until an operator has moved one away.

## The price

With more than half of the brokers down, topics, settings and users cannot be changed, and nothing is repaired until `hawser remove-broker`. So min ISR can no longer be lowered for the last of three brokers, unless one is removed first.
A restart of the controllers with half of the brokers down needs a command, and so does a recovery with any broker down. An admin request takes one more fsync, on the brokers.

A wrong guess: a broker could register before any of its disks had opened. Its memory then had the controllers' history and its disks the other, so `recover --from` refused it either way. It now waits for its first disk.
