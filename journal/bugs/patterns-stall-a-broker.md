# A regular expression stops a broker for seconds, and stored ones stall each coordinator in turn

Open. A stall. The review's shell 2 and coordinators 1.

**How it showed.** On real processes, as the top of its script describes.

**Cause.** The limits on a pattern bound its automaton's size, and not the time to build it. That happens on the broker's thread, before any right is checked.

**Fix.** None has been tried yet.

**Tests.** [`one_pattern_freezes_broker`](../../testing/known-bugs/scripts/one_pattern_freezes_broker.py) and [`pattern_stalls_broker`](../../testing/known-bugs/scripts/pattern_stalls_broker.py) and [`stored_patterns_stall_every_coordinator`](../../testing/known-bugs/scripts/stored_patterns_stall_every_coordinator.py) are expected to fail.
