# A saturated broker on contended cores starts no network threads

Status: not fixed

Not fixed: its cure gained nothing, and was taken out. It can cost only speed.

**How it showed.** On four-core machines, the thread with the sockets ran for 55 to 70% of the time and waited for a core for 21 to 33%. So it was saturated, but often got no help.

**Cause.** A thread was added only once one had used 0.8 of a core, which it cannot while it shares that core with the disks' threads and the kernel.

**What was tried.** 6670ec26 counted a thread's waits for a core as load. [Timed by itself](../scale-on-one-machine.md#network-threads-on-contended-cores), it made no load faster, so 50bd3baa reverted it.
The two rules were not compared on separate four-core machines.
