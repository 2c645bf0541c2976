# Admission by what can be served

Date: 2027-01-10. Status: current. It changes [the one admission queue](admission.md). Built in ccfb0d5c and a2be4b09.
Figures are from a model around the real queue (`broker/admission/tests/neighbours.rs`) unless they say otherwise. Those of real processes are single runs on a machine with a load of 40 or more.

## The problem

1. There was one window for the whole broker. In the model, a disk that fell to 5 MB/s left the writers of a healthy disk beside it **5 of their 100 MB/s**.
2. Every write took the queue's lock twice.
3. The window gave up on commits that take over five times `clients.write_queue_time`, and was slow to find shorter ones.
   On 50 real machines commits took 210 to 320 ms whatever was admitted, cores were idle, and the busiest producers starved for minutes. The window then passes 2 MiB for each 85 to 195 ms, which fits what those leaders took. That is arithmetic, and not a trace.

## One slow disk

Only the last option was built.

| option | verdict |
|---|---|
| A window for each of the leader's disks | A commit waits for three disks. A slow follower's disk holds up partitions on all of them |
| A window for each set of three disks | There are hundreds, and each adds its margin to the queue under overload |
| Admit in the broker's thread, where the replica is known | It needs no lock, but the request has been read by then, so nothing holds its sender back |
| One window, shared by bytes times seconds | A healthy write still waits for a slow one's answer to make room, and the slow disk gets a queue that suits the whole broker's rate |
| **Let connections that are answered promptly pass the window** | |

Answers leave a connection in order, so it is as slow as the slowest thing that it writes to. Nothing finer than a connection can be isolated, and its own last wait says which kind it is.
That covers followers, links and coordinators too, and needs no table of partitions in the I/O layer.

While nothing waits, every connection within the queue time passes. So the usual write costs two additions to shared counters, and locks only its own connection's account. The saving was not timed by itself.
Light writes pass the same way, which removed their separate account in the window.

| beside a disk of 5 MB/s, of 600 ms, or hung | without the bypass | with it |
|---|---|---|
| the healthy disk's writers get, of 100 MB/s | 5 (the first case) | over 98, and none is held back |

Writes that wait also hold the memory for frames, so a prompt connection's frames draw on a second budget. Writes and frames may each take a quarter more memory than before.

**What it does not do.** Two slow disks share the window, and the slower one sets it. A producer that spreads its records over all partitions is slow as a whole, as its own order demands.
A request that is not a write, and is large or pipelined, still takes the lock, and so does each step once.

## Commits that are slow whatever the window

[Two earlier attempts](bugs/slow-commits-starve-busy-producers.md) failed because leaders on one bottleneck each take the others' queue for the commit time. BBR has the same problem, and has all flows drain at once.
So all leaders now halve their windows together, for one commit, when the wall clock reaches a multiple of a power of two. What writes take even then is the target.

| three leaders on 15 MB/s; commits take this long, and up to half more | 200 ms | 400 | 800 | 1,600 | 3,200 |
|---|---|---|---|---|---|
| share of the rate that is used | 1.00 | 0.98 | 0.95 | 0.98 | 0.97 |

| leaders on one saturated bottleneck | 3 on 150 MB/s | 3 on 21 | 3 on 6 | 6 on 100 | 12 on 100 |
|---|---|---|---|---|---|
| longest queue, ms | 152 | 412 | 1,542 | 293 | 398 |
| the queue time and the margins alone | 167 | 425 | 1,174 | 251 | 377 |
| **with wall clocks that are seconds apart** | | **3,372** | | | |

So the agreement of the clocks is what makes it work. Without it the queue grows toward the request memory. The cluster time would be a better clock, and was not tried.

Real brokers behind proxies of 350 ms took 5.9 of 6 MB/s, and were 1 s behind after a minute. Before, they took 3.4.
Three real brokers on one core took 74,000 events a second of 160,000, and 69,000 of 80,000.

The hints from fsyncs and TCP's round trip stay, since they act at once, where a dip takes 8 to 16 commits.

## Wrong guesses

- **That half the window's wait is a good line for *prompt*.** A dip halves that wait, so every connection passed, and the queue went from 0.4 to 2.8 s. It is a third.
- **That a dip may last a quarter of its cycle.** It cost over 5% of the rate between distant replicas.
- **That any connection within two thirds of the queue time may pass.** While writes waited only for memory, a greedy one then went twice, and a test failed in a quarter of its runs. A flag on connections that had queued did not cure it (d5877dfa).
  The line now follows the age of the writes in the window.
- **That it would be smaller.** Apart from tests it is about 190 lines longer. The claims of arriving writes and the lanes of other requests are unchanged, and make up half.
