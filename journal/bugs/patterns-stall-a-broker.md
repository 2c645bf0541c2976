# A regular expression stopped a broker for seconds, and stored ones stalled each coordinator in turn

Status: fixed, other

Fixed. A stall. The review's shell 2 and coordinators 1.

**How it showed.** One ListTransactions with a pattern of 530 bytes took 5 s of a broker's thread. Patterns that groups had stored stalled each new coordinator until it was fenced, with no client there.

**Cause.** The limits bounded a pattern's automaton, and not the time to build it. Every heartbeat with a pattern, and every change of topics, built it again. All groups whose timers were due were handled in one step.

**Fix.** The DFA is built by our own subset construction, which counts its steps and gives up after about 30 ms' worth. A group keeps its compiled patterns, and is charged for them.
Compiling, matching, assigning and timers all count toward the [coordinators' workload](../coordinator-workload.md) for one step, and what does not fit waits for the next.

**Cost.** The flag `u` is refused. A stored pattern that is now too complex matches nothing, and the log says so; its member's next full heartbeat is refused. A complex pattern is answered
`COORDINATOR_LOAD_IN_PROGRESS` while the step is full.

**Tests.** `compiling_takes_a_bounded_number_of_steps_or_is_refused` and `stored_patterns_are_compiled_a_few_in_each_step_and_then_kept`. Seen to fail with the fix switched off. The review's scripts for this bug, which failed before, pass.

**Review.** 100,000 random patterns, with assertions, flags and non-ASCII bytes, gave the same answers as the `regex` crate on 150 names each. None of them, and none of 34 long lists and counted repetitions,
was accepted by the old builder and refused by this one. The slowest of the long ones took 16 ms. The two random tests of consumer groups also passed with a quarter of all jobs postponed at random.
