# Twelve disks and many peers: shared journal threads, and rounds that follow the cores

2027-01-10. Current. It follows [the table from before](tidewaters-shape-before.md), and changes [the rounds](rounds.md) and [when helpers come](hand-offs.md).
[The table from afterwards](tidewaters-shape-after.md) has the alternating runs that decide the claims.

**The problem.** Fifteen brokers of twelve disks woke 45,000 journal threads a second, all at the same instant of each beat, for commits of 10 KB. Those threads ran for 3.3 cores and waited for 10.
On a full machine, brokers then handed their sockets to network threads, which took five cores more and never left.

**The outcome.** One thread serves as many quick disks as fit before the next round. Rounds no longer double at 24 peers, but while a broker waits for cores.
**The broker's own thread, which is three quarters of what is left, is hardly cheaper.**

All figures here are **single runs of 5 or 6 s** on a VM of 32 cores, whose host took from nothing to seven of them. So compare only within a table. Waits are in ms, and *cores* are the brokers'.

    hawser-bench speed tidewater --tidewater-brokers B --disks 12 --rate 150000 --seconds 5 --warm-up 3 --retention 8 \
        --set storage.journal_file_bytes=4MiB --systems hawser --data /dev/shm

## Three designs

`b5b257c4` has them all, chosen by variables of the environment.

- **Shared threads.** A pool has a thread for each disk, but wakes only as many as finish within a *shift*, by each disk's last two commits.
- **A longer beat.** Each disk keeps its thread, and commits in every second round.
- **Earlier.** The beat follows the first look, and every look takes completions.

| 15 x 12, a calm host | p50 | p99 | cores | journals: running; waiting; thousands of wake-ups |
|---|---|---|---|---|
| before | 12.8 | 17.8 | 11.9 | 3.3; 9.9; 45 |
| the pool, but a thread for each disk | 14.2 | 31.9 | 14.1 | 4.0; 7.3; 58 |
| **shared threads,** with a shift of a quarter of a round | 12.7 | 16.2 | 9.7 | 2.1; 0; 3.8 |
| with half a round | 12.8 | 17.8 | 10.3 | 2.0; 0; 3.8 |
| a longer beat | 14.8 | 20.4 | 10.4 | 2.4; 4.7; 30 |
| both | 14.9 | 20.7 | 9.6 | 1.5; 0; 1.9 |
| shared, and earlier | 10.6 | 16.6 | 11.2 | 2.0; 0; 3.8 |
| *two disks:* before; shared | 12.7; 12.8 | 16.5; 16.5 | 8.8; 8.9 | |

| 30 x 12 | p50 | p99 | cores | journals |
|---|---|---|---|---|
| before | 13.1 | 22.3 | 19.6 | 5.9; 32; 94 |
| **shared threads** | 12.8 | 19.1 | 17.7 | 3.8; 0.9; 12 |
| and a longer beat | 14.7 | 22.3 | 16.1 | 2.6; 0.5; 5.4 |
| and rounds of 8 ms | 19.6 | 26.4 | 14.0 | 2.7; 0.5; 5.3 |

Shared threads are the only variant that costs no time, so they stay. *Earlier* buys 2 ms of the median and none of the p99, for a seventh more CPU. Longer rounds are the largest saving, so they are kept for when cores are short.

**Shared threads gain nothing where a commit takes a shift or longer,** which is 1 ms with twelve peers and a quarter with five. Each disk then has its own thread, as before. The second row suggests that the pool is then dearer than threads with timers of their own,
though the host took 0.7 of a core in it. The fleet [later showed one such cost](tidewaters-shape-after.md#an-alarm-for-each-turn). On a real device, which all the folders shared and which was the limit, we could see no difference:

| one device: p50; p99; cores | before | now |
|---|---|---|
| 6 x 12 at 60,000 | 28; 49; 9.7 | 28; 50; 9.9 |
| 15 x 12 at 75,000; the host took six cores | 56; 127; 15.0 | 61; 143; 14.5 |

**The price:** a disk that was quick and suddenly hangs holds the thread that others were to get. The broker counts again at each step, so they wait for about a round more, and at worst for its tick of 50 ms. Without a crowd nothing is shared.

`io_uring` was not built. It hands each fsync of a buffered file to a kernel thread, so it has the same wake-ups.

## Rounds that follow the cores

[An earlier attempt](rounds.md#two-ways-to-lengthen-them) went by how late the broker woke, and hardly acted. This one goes by the kernel's count of its time in the run queue, which the pacer already read.
At 0.5 ms for each turn a round becomes 8 ms, and at 1 ms it becomes 16. Each ends at half that wait.

| p99; cores | without | with |
|---|---|---|
| 30 x 12 at 300,000 a second | 114; 23.9 | 96; 21.2 |
| 150 x 12 at 30,000 (`scale`) | 408, 348; 26.7 | 274, 220; 27 |
| 30 x 12 with 28 peers: rounds of 8 ms by the peers, against this rule with shared threads | 49; 21.3 | 45; 19.4 |

The first two rows had the trial's thresholds, which were from a half to four times the final ones.

Three limits are deliberate:

- **Only with six peers or more.** Clients that wait for each answer lose throughput in proportion to the round, and small clusters often share their machines with such clients.
- **16 ms at most.** By arithmetic a follower with rounds of 32 ms is 25 ms later than its peers, and the margin for a slow disk is 20.
- **A thin crowd only at 16 ms.** Shorter rounds would wake it for more looks than it has events.

It does not see time that a VM's host takes. And it [costs 20 ms where a neighbour causes the wait](bugs/a-busy-neighbour-stretches-rounds.md).

## Smaller changes

| change | by itself |
|---|---|
| Maintenance is woken only when the journal has changed what it goes by (`25506afc`). A checkpoint that the pacer held back had made each commit wake it | At 200 events a second, 33 turns a second and not 481. The two runs had 15 and 150 brokers |
| A thread needs half a core, and not 0.4, to get a helper | Not timed by itself. With it and the rounds, 30 x 12 on a starved machine had no network threads: p99 73 on 16.0 cores, against 121 on 21.6 |
| A link's buffer no longer grows for a round's second message | Not timed. It was 2 to 3% of the broker's thread |

## What stands in the way

- **The broker's thread takes 50 to 80 µs for an event, and has no hot spot.** At 15 brokers, two fifths are system calls, nearly all TCP. The rest is first touches of replicas, batches and buffers. No function of ours has 2%, and `memmove` has 8.
  Rounds twice as long took only an eighth off it, so most of it is for each event and not for each peer.
- **At 150 brokers there is little to gather.** A broker gets three events in a round of 16 ms, for 14 peers and twelve disks. So nearly every event has its own four messages and three commits, and the benchmark's disks sleep four times in each commit. A wake-up there cost about 35 µs.

## Wrong guesses

- **That twelve disks made the broker's thread dearer:** 7.2 cores against 4.4. Another run with two disks had 7.5. It was the host.
- **That rounds of 16 ms would empty the machine of 150 brokers.** It stayed full, and only the queues shortened.
- **That the thresholds could be as low as in the best trial.** Brokers on one machine wake together, and so wait 0.3 ms even in long rounds. They would then never have shortened again.
