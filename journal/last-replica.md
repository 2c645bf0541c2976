# When the last replica is corrupt

Date: 2027-01-04. Status: current.

## The problem

A check on a real cluster lost two disks and flipped one bit on the third. It found three faults.

- If the survivor led, its followers could never fill the gap, so the partition took no writes. `elect-unclean` refused, because
  the partition had a leader.
- If the corrupt batch was among those that recovery replays, the whole producer state counted as lost. After the election the
  leader went on with an empty one, and served aborted records to `read_committed` consumers.
- That empty state had no leader epochs either, so a follower that restarted found none in common with its leader, and stopped.

`cargo test -p hawser-sim --test stories last_replica` now tries each role of the survivor with each kind of corruption and each way of
finding it. `SIM_SEED` varies the timing and the bits. An early form of it, on the old code, ended 228 cases with followers that never
caught up, served aborted records in 171, and gave up more than the corrupt batch in 15.

## What was chosen

**Lose less.** The producer state is a function of batch headers, and a header has its own checksum. So the catalog keeps the header of a
corrupt batch, recovery replays that, and a corrupt marker is made again from it. One flipped bit in a frame header or in the framing of
a group commit is found by its CRC. In the journal it used to cost every later write of the disk.

**Rebuild before the election.** A replica that is not a holder reads its log back while its partition has no leader. That finds its gaps,
and rebuilds its producer state if that was corrupt. Only an unclean election waits for it, so the operator is told the result.

**Write off exact offsets, with or without a leader.** The controller gives up what every running replica reports as missing, and
records those ranges. The earlier mark covered all before one offset, so it could give up a gap that nobody had been told of.

**Hide what cannot be known.** A transaction that is open across batches with illegible headers may have ended there. It is hidden, unless
the next marker has the next serial number, or a producer's sequence accounts for the whole gap. A transaction that is open where the
survivor's log was cut short gets an abort marker.

**Name an aborted transaction by a batch that is served.** KafkaJS takes in one entry of a fetch's list of aborted transactions at each
record (`filterAbortedMessages.js`). An entry that begins at a batch which was given up would put it one record behind.

## Only reasoned about

- Rebuilding in recovery would keep the disk's other replicas offline for a read of the whole log, even where a leader could send the state.
- Correcting flipped bits in records too ([since done](bugs/one-flipped-bit-costs-too-much.md), with a longer checksum). The chance of a wrong correction grows with the length: about one in 500 for a megabyte.
  The journal does it now, with a longer checksum: see [the second look](bugs-hunt-unclean.md).
- Asking the coordinator how an open transaction ended. It knows only the producer's latest transaction, which need not be the open one.
- Replacing the followers whenever a gap is given up, as an election without a leader does. They may hold batches whose corruption the
  leader has not found yet. Only those that are not running are replaced, since those may have what was given up.

## Wrong guesses

The first rebuild closed a doubtful transaction altogether, so the records that it wrote after the gap were not covered by the abort marker
that followed. The stories showed them being served. The first scrub bookmark held an offset and found its place by the index, and
made no headway when the power was cut every three seconds. It now holds a position in the segment.
