# Slow commits make the admission queue starve the busiest producers

Status: fixed, other

Nothing was lost, but a cluster that could carry its load fell ever further behind.

[Tidewater on 50 four-core machines](../fleet-on-machines.md) left its brokers short of cores, and commits took 100 to 200 ms on average. On several brokers the busiest producers
fell behind for as long as the load lasted, by up to 457 s, while the median wait stayed near 230 ms.

**Cause.** The window took every late answer for a sign that it had admitted too many bytes. If commits took *L* whatever it admitted, it settled where it passed
2 MiB in each *L* less its target: 12 MB/s at 300 ms, against a target of 125. Here the time went to small requests and to the network. Light connections go first, so the window
held back only the large batches, which cost the least for each byte.

**Fix.** All leaders [halve their windows together](../admission-by-connection.md#commits-that-are-slow-whatever-the-window) now and then. What writes take even so is the target, with no upper limit. Finding it takes 8 to 16 commits.

**A first fix,** [a floor that followed trials](../admission.md#commits-that-are-slow-whatever-the-window) (7d8e2456), took seconds to rise, was misled by noise, and gave nothing beyond five times `clients.write_queue_time`.

**An attempt that failed.** We let the floor's bound rise to 1.5 times what writes take with the window at its narrowest. The model then carried its load at 800 and 1,600 ms.
Real brokers with fsyncs of 400 ms gained nothing: 1.4 of 3 MB/s, against 1.3. Their samples at one window ranged from 0.9 to 3.4 s, which drowns a step of a fifth, and a trial took 4 to 12 s. It was taken out.
A target that follows the time of a lone write would be quick. But leaders that share a bottleneck would each take the others' queue for that time, and all open wide.

**A second attempt that failed.** [This patch](../results/floor-bound-follows-commits.patch) lets the bound rise to twice that time, and the model's test passes. But each of several leaders on one saturated bottleneck takes the others' queue for its commit time.
In the model their longest queue grew from 0.6 s to between 1.4 and 2.1 s, and from 1.1 to 2.5. That is past `broker.stall_timeout`, so plain overload would drop followers from the ISR. It was taken out.

**Slow disks.** These need no trial, since a broker can time its own fsyncs. While its last eight all took over 50 ms, the window's target is eight times the quickest one's excess, if that is longer.
The same brokers then took 2.8 of 3 MB/s, and were 4 s behind where they had been 31, in three runs of three. A saturated link slows no fsync, and so opens no window. A device that overload slows so much gets a longer queue.

**Distant replicas.** The target also allows for twice TCP's own round trip to the other brokers, less 100 ms, with no upper limit. That time leaves out the sockets' queues, so leaders on one saturated link do not widen each other's windows, unless the network itself queues.
With a round trip of 600 ms, [real brokers then took all of 24 MB/s](../slow-replicas.md). The model carries over 0.9 of its rate at 600 and 1,600 ms, and 0.89 at 3 s.

**Tests.** `distant_replicas_cost_no_throughput_until_they_are_near_again`, `fsyncs_that_are_all_slow_cost_no_throughput_until_one_is_quick`. `nor_do_commits_that_take_many_times_the_queue_time` failed before the fix. [A script with distant replicas](../../testing/known-bugs/scripts/distant_replicas_starve_busy_producers.py) showed it on real brokers, which took 3.4 of 6 MB/s. It is run by hand, since it times them. The fix has `commits_that_are_slow_whatever_the_window_do_not_cost_throughput` and `the_window_opens_when_commits_turn_slow_and_the_queue_is_short_again_afterwards`.
