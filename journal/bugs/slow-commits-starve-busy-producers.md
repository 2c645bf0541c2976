# Slow commits make the admission queue starve the busiest producers

Open. Nothing is lost, but a cluster that could carry its load falls ever further behind.

[Tidewater on 50 four-core machines](../fleet-on-machines.md) left its brokers short of cores, and commits took 100 to 200 ms on average. On several brokers the busiest producers
fell behind for as long as the load lasted, by up to 457 s, while the median wait stayed near 230 ms.

**Cause.** The window takes every late answer for a sign that it has admitted too many bytes. If commits take *L* whatever it admits, it settles where it passes
2 MiB in each *L* less its target: 12 MB/s at 300 ms, against a target of 125. Here the time went to small requests and to the network. Light connections go first, so the window
held back only the large batches, which cost the least for each byte.

**Meanwhile.** Raise `clients.write_queue_time`. With a second, the same machines carried the whole rate. But queues then come close to `broker.stall_timeout`, and some followers fell out of sync.

**A fix** should narrow the window only for as long as that shortens commits. It must keep [the results under overload and in retry storms](../admission.md).

**Test.** `commits_that_are_slow_whatever_the_window_do_not_cost_throughput` is expected to fail. Its cluster answers in 400 ms, and gets a quarter of what it can take.
