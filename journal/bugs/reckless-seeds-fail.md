# About one reckless seed of the simulator in a thousand fails

Open. Found by campaigns of new seeds, in which most controllers lose their disks beside other faults.

    cargo run --release -p hawser-sim -- run --seeds 50000 --from 1000000990000000

| commit | first seed | passed | failed |
|---|---|---|---|
| `94f6afa3` | 1000000770000000 | about 2,600 | 6: four faults that are fixed, [one that is open](leader-is-lost-just-after-a-salvage.md), and one of a check |
| `3e0da1dd` | 1000000880000000 | about 7,750 | 12 |
| `bd362fda` | 1000000990000000 | 11570 | 10 |

Each was stopped early. No check of records, offsets or transactions failed, but a run ends at its first failure. A seed replays only on its commit. These are the last two campaigns' failures, by their last digits:

| how it shows | on `3e0da1dd` | on `bd362fda` | what is known |
|---|---|---|---|
| The check finds a fork of the metadata | 6506 | 8289 | In 6506 the change had no records, and two controllers lost it 1 ms after it was published. 8289 was not traced |
| A broker exits, since a disk has seen later metadata | 6045, 7472 | 5679 | In 7472 it had joined a second cluster before that disk opened |
| A broker never serves again | 2767, 4881, 7168 | 2897, 4439, 4752, 9969 | In 4881 it is refused for another history, which the simulated operator does not end |
| A partition stays offline | 3955, 3993 | 3744, 6968 | Each follows a salvage |
| No write in a siege | 5650, 5746, 6562 | | In 6562 the leader's links are cut, and its followers are behind or doubtful |
| A move does not end; retention is late | | 6256; 11105 | Not traced |
| The simulator misses a partition | 0469 | | Its topic was created 15 ms before the only controller was emptied |

Seed 1000000770005330 failed on a build before `c0a81096`: a transactional producer did not finish in a siege of full disks. It was not traced either.

**Test.** None of these has a story yet.
