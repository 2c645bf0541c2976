# A failover in slices

Date: 2027-01-08. Status: current.

**Problem.** The controller revised all of a dead broker's partitions in one step, on the thread that runs Raft, and each broker applied the result in one step.
On three brokers with 250,000 partitions, one kill and return caused 42 elections and 10 fencings, writes waited up to 96 s, and it had not healed when the run ended.

**Roofline.** A record costs the controller about 9 µs, nearly all of it cache misses. So 18,000 replicas take 0.17 s and 200,000 take 2 s, however they are cut up.
What can be chosen is who waits. A busy partition needs only two changes: the demotion, and its leader's release of the dead holder.

## Options

| | verdict |
|---|---|
| longer timeouts | An earlier test: no cascade with 4 and 9 s, but stalls of 5 to 6 s, and every small cluster notices a hang later |
| heartbeats from another thread | Only reasoned about. It ends the cascade but not the stall, and a stuck thread would look healthy |
| a persistent vector of partitions | Not built. Topics were shared already, and a copy of one costs about a millisecond. What took long was encoding, which other threads do now |
| **slices, from a backlog that is not stored** | chosen |

## What a half-finished failover means

- A review is a function of the brokers' health. A partition that waits for one is as it would be if the failure had not been noticed. A new controller finds the rest as the ISR members that are unhealthy.
- The attachment of a disk is no such function: it must take the trust from every replica at once. So the trust is taken *first*, in slices, while the disk is still absent, and the attachment checks by a count that none is left.
  Those slices only make replicas doubtful. To release one early would let a comparison end without its report.
- A leader's proposal first has its partition reviewed. Otherwise it could release a replica that it meant to keep.
- A restarted broker's time is not confirmed while its former process is listed as a leader, or that one's last stamps would count as sound.
- A broker puts off only replicas that have no role. It sends no candidate until all have theirs, since one candidate can discredit a disk.
- A disk's *failure* stays one change, since it records the final commits.

Two thirds of the simulator's seeds run with slices of one or two.

## What each change gained

On four cores of a busy machine unless it says otherwise. Stalls are a steady producer's longest wait, in ms.

| change | before | after |
|---|---|---|
| slices of 1,000, and snapshots on other threads, which were not timed apart: 250,000 partitions on three brokers, a death; the return | 3,228; 10,451, and the cascade | 866; 519, and no election |
| the same with 100,000, in turns: a death | 1,885, 1,314, 1,185 | 1,040, 1,058, 752 |
| the return | 1,125, 1,009, 962 | 762, 619, 601 |
| cursors in place of a sorted set of all partitions, and counts in place of walks: the controller's longest step as a broker of 500,000 dies, and as its disks are attached | 244, 516 | under 60 |
| slices of 250, with 60,000 partitions: a death; the return | 520, 814; 267, 380 | 203, 329; 126, 187 |
| instead, slices of 1,000 with one in flight and not four | the same | 308, 280; 345, 397 |
| bounds on the passes, with a million partitions on 20 brokers: the longest step of a repair; a drain's plan; a rebalance's; that with full disks | 601; 3,819; 20,026; 41,993 | 148; 456; 683; 2,388 |
| a listing is shared and charged once: of 1,000 clients that list 100,000 partitions, those served | 288, three times | 1,000, three times |
| other writes' stall meanwhile | 694, 387, 493 | 837, 998, 871 |
| freed memory is given back: MB of an empty broker with 12 disks; after a restart with 6,000 replicas | 23 to 26; 115 to 129 | 16 to 19; 82 to 98 |

The last row has the smaller idle replica in it too. Slices cost the controllers half as much CPU again. [Scale](../docs/scale.md) has the runs on a quiet machine.

## Wrong guesses

- That the failover was the only long step. A standby's plea made the active controller walk a broker's partitions, and that alone lost it an election.
- That a standby would catch up. While it built its pending image, more changes came than were kept, so it built it again, six times.
- That short steps were enough. A write takes several steps on each broker, and each waited for a slice.
- That idle brokers' memory was in use. An empty one had 2 MB on its heap and 27 resident. Purging at once gives 8, but an earlier test found that it slows a restart by a third.

## Not done

- **Log start offsets still go to every broker.** Brokers' copies of the metadata are what the controllers are salvaged from, and would then have stale starts at a position that claims otherwise.
  Each change would also be encoded for each broker, and not once.
- **2 KB for an idle replica.** With 30,000 replicas, one that has been written once went from 9.9 KB to 6.2, and an empty one from 4.9 to 4.6. The broker's own struct is 1,720 bytes, so it would take a dormant form that is built out at the first write.
