# One rule for every restart

## The problem

A clean restart with one broker 15 s late moved every partition from offset 10 to 6,432,558,455, and the status said Healthy.
Controllers that restart cannot tell one dead broker from a restore of their own disks beside a late holder: the nodes that are present have the same bytes.
The elections guessed, by a grace of 10 s and counts of absent brokers, and skipped offsets to cover the guess. Ten open bugs came from that.

## The options

| | after a restart with one holder absent | verdict |
|---|---|---|
| guess, and skip | 10 s offline, then a jump of five to twelve billion offsets | saves no record, only its offset, and breaks lag and "last N" reads |
| trust those present | no wait | two fixed losses return: min ISR 1, and a follower that was restored with the controllers |
| **wait, until the holder or an operator comes** | offline until one command | chosen: only the operator knows whether anything was restored |

## How it is built

- **No new state for each broker.** A clean close records the metadata's position, and the controllers note where they last restarted. A clean mark from before that is not believed,
  so the replica is doubtful, as after a crash, and the comparison that blackouts already had does the rest. A process that kept running reopens nothing, and so stays trusted. Commit bounds are dropped at the restart for the same reason.
  This replaced the notes of unheard brokers, unheard disks and arrivals.
- **`resume` is the same comparison,** with the named holders left out. It leaves no consent behind, so the next blackout waits again.
- **A forced election is recorded once, not for each replica:** its epoch, and the winner's last batch. A replica whose log is of an earlier epoch works out by itself what it has beyond that.
  An uncommitted tail is copied from memory and cut. Storage cannot cut committed records, so such a replica is replaced, copied from its disk, and deleted only once the metadata lists the copy.
- **The last timer** gave a severed log 10 s to be mended. Now the comparison waits exactly while a running replica is sure to have the corrupt batch.

## The model check

The model runs the real rules, with an operator who may resume without any brokers at any moment, and says truly whether anything was restored. It has two new properties: only an accepted loss skips offsets, and unharmed disks need no operator.
Restored controllers used to be allowed to drop an absent holder's records. Now only an accepted loss is.

Every run has `cargo run --release -p hawser-model-check -- --operator --last-epoch 2 --early-images`, and `--old-disks 0 --restarts 0` unless it says otherwise.

| further bounds | states | CPU, s | result |
|---|---|---|---|
| `--writes 2 --restarts 1` | 899,407 | 21 | holds |
| `--writes 1 --restarts 3` | 350,506 | 11 | holds |
| `--writes 1 --restarts 1 --old-disks 2` | 2,109,105 | 54 | holds |
| `--writes 2 --old-disks 1 --lost-disks 2` | 3,731,958 | 99 | holds |
| `--writes 2 --restored-controllers` | 4,306,233 | 80 | holds |
| the same, `--min-isr 1` | 4,257,235 | 100 | holds |
| `--writes 1 --restored-controllers --failed-disks 1 --min-isr 1` | 5,966,076 | 145 | holds |
| the same, `--weakness keep-commit-bounds-after-a-restart` | 1,115,009 | 16 | loses a record |

Believing a clean stop after a restart, which is the option "trust", breaks a promise with min ISR 1 and 2. That a leader records a release before it commits is no longer needed within these bounds.
The model has no severed logs, damaged ends or copies aside, and it restates which clean marks are believed. The stories cover those.

## Wrong guesses

- The first `resume` set the leader but left it doubtful, so the next review deposed it. The promises all held in the model, since nothing was ever elected. What showed it was that three planted weaknesses went unnoticed.
- The random leap of leader epochs was deleted with the random skips. Restored controllers then reused an epoch of the lost history, so an ordered skip leaps 16,384 epochs.

## What it costs

- A blackout with any emptied holder needs `hawser resume --empty-disks`, and a last replica with a damaged end needs `hawser elect-unclean`.
- An incomplete replica that is ahead of every holder used to cause a skip. After a plain blackout that is a follower which was catching up, so its tail is now cut. If every holder was instead restored unnoticed, [those offsets are used again](bugs/incomplete-replica-is-cut-beside-restored-holders.md).
- Two skips that operators order on both sides of a restore of the controllers [can end at one offset](../docs/internals/edge-cases.md#controllers).
- A plan or a drain works on a copy of the controller's state. With 200,000 partitions, planning a drain [used to take](controller-at-scale.md) 32 ms. With full copies it took 283 ms, on a busy machine.
  Sharing the topics between copies made that 140 ms, and sharing the brokers' tallies too 72 ms, in one run each of `cargo bench -p hawser-controller -- 1000`. A topic or a tally that the drain changes is still copied whole.
- A pass over all offline partitions made that cluster's status take 529 ms with nine brokers in ten down, although it did not judge each one fully. So the causes come from a sample of at most 5,000.
