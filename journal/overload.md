# Overload must not look like failure

Date: 2027-01-04. Status: partly superseded by [admission.md](admission.md), which has no excuse for followers. First written with the code of commit 47493d4.
The command lines behind its figures were not recorded.

## The problem

Past its limit the cluster did not level off. On a machine whose 24 disks share one device, five minutes at 120,000
events a second had 325 elections and 584 in-sync sets shrunk. The logs showed disks turning stalled and well again by
turns. Each verdict adds load: leaders move, clients retry, dropped followers jump and backfill.

To make it repeatable, we put the fleet's cluster on a loop device over memory, capped at 150 MB/s by a control group.
It takes about 18,000 events a second. Each row is 15 s at 20,000 and then 15 s at 50,000, one run, on a busy machine.

| how disks and followers are judged | new epochs | shrunk | refusals and timeouts |
|---|---|---|---|
| timeouts that stretch with the broker's own disks | 516 | 725 | 200,000 |
| by what they finish, beside the *median* disk of the peers | 202 | 281 | 44,000 |
| the same, beside the peers' *slowest* disks | 0 | 0 | 0 |

## What we tried

**Stretching the timeouts** came first: up to sixfold, by the longest recent wait of the broker's middling disk. It
still judged by waiting, and a queue makes any wait as long as one likes. It also looked the wrong way. Whether to move
a leader depends on how the *other brokers* are doing, not on the disk's siblings.

**What is built now** has four parts.

- A disk is judged by what it finishes. Time spent on a write is a debt, and each sync pays some off. That one rule
  finds both a hang and a crawl, and is blind to the length of the queue.
- The debt is counted on a clock that slows as the peers' disks do: a disk always gets six of their syncs. A broker with
  a backlog tells its peers ten times a second. One that keeps up sends nothing.
- Only a disk's own broker judges it. A leader cannot tell a hung follower from one with a long queue, so it excuses a
  follower whose broker reports a backlog and still acknowledges its feed. The leader's check of its own disk went.
- Since a slow follower is no longer dropped, something else must bound a leader's memory. A partition takes no more
  records while one whose request has timed out is uncommitted.

Letting the controller compare all disks was only reasoned about. It sees everything, but a heartbeat later.

## Wrong guesses

- **The median.** A saturated file system does not slow evenly. Four disks on four brokers stood still together for 1.5 s
  while the other twenty went on; we think that they were the ones waiting for ext4's own journal. Now each peer reports its slowest
  disk, and it is enough that two peers, and a third of them, are slow.
- **That a silent journal means a silent disk.** The journal may be waiting for upkeep, which is hard at work. Storage now
  says so. Looking into this, the simulator also showed that on a slow enough disk upkeep did nothing but its ticks.
- **That peers are slow steadily.** They catch up in waves, and a disk was convicted in the lull. Their slowness is now
  remembered with a half-life of three seconds. That makes it rarer, and does not end it. Of seeds 1 to 120, `every_disk_crawls` fails on 14 with a half-life
  of one second, and on 5 with two or three. With three, `a_disk_that_hangs_among_slow_ones_is_found` also misses its 2.5 s on one.
  The failures that remained had [another cause](bugs/reservation-passed-for-a-hang.md).
- **That an average would do for what a broker reports.** It lagged as an overload began, and in 2 seeds of 120 a disk was
  convicted meanwhile. It now rises at once, and 200 seeds pass.

## The price

Disks that hang on three brokers at once look like one stalled device, and are waited for, by arithmetic for about 30 s.
A disk that hangs while its peers take over 200 ms for a sync is found after six such syncs, not after 1.2 s. One that hangs just as a shared stall of 5 s has ended
is found after about 9 s, by arithmetic (4 s with the shorter half-life). A pause or a cut
is found as fast as ever. The simulator's overload stories cover each case.

Who waits, once nothing fails over, is the matter of [pushing back](pushing-back.md).
