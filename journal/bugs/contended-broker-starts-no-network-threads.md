# A saturated broker on contended cores starts no network threads

Fixed. It cost only speed.

**How it showed.** On four-core machines, the thread with the sockets ran for 55 to 70% of the time and waited for a core for 21 to 33%. So it was saturated, but often got no help.

**Cause.** A thread was added only once one had used 0.8 of a core, which it cannot while it shares that core with the disks' threads and the kernel.

**Fix.** The time that a thread waits for a core counts as load too, up to as much as it runs. So a machine that gives a thread under 0.4 of a core still adds none.

**Tests.** `a_saturated_thread_gets_help_although_it_has_to_share_its_core` and `a_thread_that_hardly_gets_a_core_is_given_no_more_rivals`, in `node/io_threads.rs`.
