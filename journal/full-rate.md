# Getting to 1.5 GB/s on separate machines

Date: 2027-01-04. Status: current. First written with the code of commit 5896267.
The command lines behind its figures were not recorded.

**The problem.** The first attempt overloaded 149 two-core VMs, and even six brokers missed a p99 of 100 ms.
A broker among 148 seemed to cost several times as much for each event as one among 24.

All figures are single runs, on VMs whose network is tunnelled in user space. [Another entry](many-machines.md) has the results.

## The generator's machine was the first limit

Six brokers on four cores each, offered 60,000 events a second:

| the load came from | p50 | p99, ms |
|---|---|---|
| one 8-core VM | 71 | 2,228 |
| the same, with the brokers' disks in memory | 131 | 2,458 |
| two 4-core VMs | 32 | 123 |
| three 2-core VMs | 30 | 110 |

Our first guess was a cap on the disks, since each wrote 100 MB/s whatever was offered. The second row ruled that
out. The one VM had resent 3% of its TCP segments, and had two cores stolen by its host. So each generator now
offers 20,000 events a second, and the full load takes 75 of them.

## Readers multiplied

Each generator read from every broker every 10 ms, so a broker's fetches grew with the cluster: 75 generators would
have sent it 7,500 a second, where the fleet load sends 400. Readers now pause for longer as there are more of them.
With that, and the same rate for each broker, an event costs about the same among 6, 24 and 150. The earlier
comparison had also been between different rates, and a round costs nearly the same however little it carries.

Quantiles used to be given as a range over the generators. They now hand over whole histograms, which are added up.

## What did not help

Among 24 brokers, a `process.round_interval` of 3 ms saved a tenth of the CPU, and left p99 where it was (103 against
101 ms). Disks in memory gave 131 ms. The same setup gave 156 ms in one run and 101 ms ten minutes later, on a later
commit, so differences of this size mean little here.

## A retry storm that did not end

At the full rate, every node was killed and started again. All partitions were in sync after about 15 s, and the load
came to rest on every broker that we looked at but one. That one was still swamped two minutes later, when the
generators gave up. It had read 4.3 GB, about 30 MB/s, and recognised 59,000 batches as duplicates. It held 2,900 connections
for its 400 producers, most with unread bytes. Hawser itself used a sixth of a core, and only 7% of the
requests had waited for admission.

Our reading: the producers give up on a request after 1 s, reconnect, and send their backlog again. Together that
fills the VM's link, so no answer arrives within a second, so they all do it again. The queue is in the network, where
the broker cannot order it. We later reproduced it, and found that it can:
[a retry storm, and taking turns on the link](retry-storm.md).

## Spikes every twenty seconds

With 50 brokers on one machine at light load, a five-second spell now and then had a p99 of over 100 ms, where 15 is usual.
A profile had pointed at timed checkpoints, so we spread those out, and did not measure again. When we did, on two quiet
8-core VMs, 7 spells of 32 still had a p99 of 111 to 295 ms. But they were nearly the same spells on both, and those were the ones that held a
multiple of 20 s. That is the scrub's rest between passes: 600 disks with little on them all woke in the same tick. Each
disk now rests for its own share of that. Of 44 spells since, the worst had 82 ms.

## The event that waited 22 s

In the five minutes on 150 machines, no partition stood still for over 0.8 s, yet one event waited 22 s. The run kept no
record of which. **We have not found the cause.** What follows is from reading the generator and its counts.

- Each partition has three producers, on one machine. The others were being answered, so it was not a paused VM, a lost route or a leaderless partition.
- It was not a connection to the dead broker that hung: a request that has waited 1 s closes its connection, opened or not.
- We found no way for the generator to forget a lane that has something to send.
- A producer with five requests of up to 1 MB in flight cannot fall 22 s behind without retries. The run had 1,156 batches without an answer,
  about what one broker's death costs, and 2,600 refusals for its 1,573 moves. So at most a handful of producers were in trouble.

Our guess is a storm of one. The busiest producer offers 1.4 MB/s, so after a stall its batches are full, and a full batch on a new connection
may miss its second again and again while a repair fills the link. The slowest events of [the storm benchmark](retry-storm.md) look much like that when replication
shares the link. Taking turns does not help a lone producer.

The generator now keeps the story of its slowest event. In the next run on 150 machines the longest wait was 1.6 s, but that run had next to nothing to repair.

## The second run on 150 machines

We had planned on three minutes for the VMs to start, and they took nine. So we stopped the five-minute run just after it began, which
left no figures, emptied the disks, and ran 45 s and the restart in the time that remained. [Another entry](many-machines.md#the-later-run) has the results.
