# Pushing back on clients

Date: 2027-01-04. Status: the window and the turns are superseded by [admission.md](admission.md). First written with the code of commit 6e77eda.
The command lines behind its figures were not recorded.

## The problem

A broker must bound the memory that requests take, and share it fairly. But a request announces its
size before it arrives, and a client may lie, stall halfway, or never read its answers.

## Options, reasoned about

| charge for | what goes wrong |
|---|---|
| the claimed size, in advance | a few connections that send four bytes each hold the whole budget |
| bytes received, in one pool | half-arrived requests can fill it and wait for one another for ever, and small requests wait behind them |
| **bytes received, with arriving requests in a pool of their own** | a stalled client still holds what it really sent |

We built the third (`node/clients/budget.rs`). When that pool is empty, one request at a time may
finish on an overdraft, and any client that has fallen below 1 MB/s is dropped. While nobody waits,
a client may be as slow as it likes.

## Wrong guesses

- **One queue for all requests.** It was fair, and so under overload a Fetch or a group's heartbeat
  would wait its turn behind every held-back producer. We noticed while asking why two overloaded
  benchmark runs had ended in an error; we did not prove that this was the reason. Writes now have
  their own pool.
- **128 MiB of unanswered writes.** When the disks are the limit, the budget *is* their queue, and by
  arithmetic this was about two seconds of it: longer than a disk may take before it counts as
  stalled. On a busy machine, offered more than it could take, a node peaked at 918 MB with 128 MiB and
  462 MB with 16 MiB, and disks were judged stalled about as often either way (47 and 42 times). So it
  bounds memory, but was not the cure; see `overload.md`. The default is now 32 MiB, which we did not
  compare with the others on a quiet machine.

## Who waits

Once [overload](overload.md) no longer caused failovers, it showed that the queue was in the wrong place. On a device capped
at 150 MB/s and offered twice what it takes, 32 MiB on each broker was ten seconds of writes in front of the disks. A modest
producer beside the flood waited with all the rest. One run each, on a busy machine; throughput was 18,000 to 19,000 in all.

| | modest producer's p50, p99 | a broker's MB |
|---|---|---|
| a fixed 32 MiB, first come first served | 10.1 s, 24 s | 534 |
| a window of 250 ms' worth; equal bytes for each connection | 4.2 s, 13 s | 282 |
| the same window; half to the neediest, half to the oldest | 1.1 s, 4.8 s | 245 |

The rows are not quite alike: in the first two the "modest" producers asked for 21 events a second each, which turned out to be
twice their fair share, and in the last for two. The window cannot go below 4 MiB, which on so slow a device is over a second.

- Strict equality starved large batches: at a fair share of 10 KB/s a 1 MB request waits longer than its client does, and 34
  batches timed out. With half of the bytes going by age, none did.
- The window narrows only when *answered* writes are late. Sizing it by the rate alone was only reasoned about: a small window
  would fill at once with the writes stuck behind one hung disk, and stop all the others.

## Links between nodes

They push back on nobody: the protocols above them carry their own credit, and a link that cannot
deliver drops. Measured on loopback, a broker killed with `kill -9` was fenced after 2 to 9 ms (five
runs). After silent cuts of 3 to 21 s, a request got through to the controller within 1.1 s of the
heal (five runs: 4, 22, 1004, 1020 and 1058 ms).
