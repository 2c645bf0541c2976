# Cluster time

Date: 2027-01-04. Status: superseded by [uptime](uptime.md). The tests that older entries name for it went with its code.

## The problem

Each broker judged age by its own wall clock. An outside check set one broker's clock ten days ahead for 10 s, and 24,784 of 56,928
acknowledged events were deleted. Two days ahead made partitions forget their producers, so retries were stored twice and fenced epochs
could write. A coordinator's wrong clock erased committed offsets. We had seen the first two ourselves, and had listed them as a limit.

A clock that is behind does the same harm later: what it stamps looks old as soon as the clock is right again.

## The options

These were weighed by the faults that they survive. Only the last was built, so there are no measurements to compare.

| design | why not |
|---|---|
| Each replica votes on each deletion with its own clock | Covers retention only. Stamps still come from one clock, and all replicas of a small cluster may share one machine |
| The median of the nodes' clocks | Survives any minority, but follows a leap of all clocks: one machine that runs every node, or one faulty time server |
| A logical clock that counts the cluster's uptime | Cannot leap, but falls behind for good with each outage, and Kafka's retention compares it with producers' wall-clock timestamps |
| One time that follows the median at a limited rate | While it catches up after an outage it runs fast, so what was stamped with it ages too fast and goes early |
| **Two bounds: the earlier and the later of the median and the rate-limited time** | Chosen |

Stamps take the later bound and ages are counted up to the earlier one, as in Spanner's TrueTime. Whichever of the two sources is wrong,
and in whichever direction, things seem younger than they are.

## What it costs

- A long outage cannot be told from a leap. After one, retention by time runs late until the gap has closed. The correction starts at
  1/64 and doubles each hour, so a jump of 10 s' duration gains 0.16 s, and a year's gap closes within a day. `hawser trust-clocks` closes it at once.
- Idle controllers used to write nothing. They now write one note a minute. Without it, a restart after a quiet hour would look like a leap.
- Everything expires up to about 0.3 s later than before.

## Wrong guesses

- We first let the first majority of a new cluster set the time for good. But a cluster's first majority is one broker and one controller,
  perhaps on one machine. Now a greater number of agreeing clocks than has ever vouched for the time overrules it.
  The simulator [then showed](what-may-be-gone.md#what-it-finds-on-the-mended-code) that this must go backwards only. It also [ends once three clocks have agreed](bugs-hunt-deletion.md).
- We meant to let the rate-limited time fall back at once, since an earlier time deletes nothing. But it is also the floor for stamps: if
  all clocks fell behind for a moment, records would be stamped ten days old.
- A transaction's timeout was worked out again from its age each time that it added a partition. With ages counted short, that
  would have extended it again and again. It is now worked out once, and left to the monotonic clock.

The stories are in `testing/sim/tests/stories/clocks.rs`: each node's clock in turn, and all together, ten days ahead and behind.

## Later: a floor for stamps

The steady time did two jobs: it capped the time up to which ages are counted, and it was the floor for stamps. It is set by the earliest clock of a
majority, so it can start late, and [then stamps were early](bugs-simulator.md#after-the-checks-of-what-may-be-gone) once all clocks fell behind.
These cures were weighed, and only the last was built.

| cure | why not |
|---|---|
| Bound each reading's delay by a round trip | Leaves the same hole to one clock that is a few seconds behind |
| Set the steady time by the median, or by the controller's own clock | Turns the hole around: it can start early, and a leap ahead then deletes |
| A floor that always follows the median up at once, within five minutes | Any leap ahead of two minutes, however brief, leaves `LogAppendTime` wrong for over an hour |
| **A floor that does so for a minute after the steady time was set, and otherwise moves at the steady time's rate** | Chosen |

The floor is not written to the metadata log. A successor raises it to the latest clock that it hears within five minutes of the steady time, until
its first majority says otherwise. A takeover also no longer moves the steady time back, since no outage has a negative length.
