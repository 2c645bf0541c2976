# A broker exits on late metadata of a lost history, if that history's announcement of its term is late too

Open. A stop. What is left of [a fixed bug](late-metadata-of-a-lost-history.md). Found by its reviewer, and reproduced in the simulator.

**How it shows.** The lost history had the higher term. A controller's announcement at its takeover, and then its snapshot, reach a broker's next process, which restored controllers have registered.
The broker finds another process in its place, and exits. It can be started again. Over TCP this takes a controller from before the restore that still runs.

**Cause.** An `Alive` without a time names no process, so the broker takes its term as announced to itself.

**What is left to try.** To count only answers that name the process. But a controller that is unsure of the time sends none, and running brokers would get no metadata from it. So the name needs a field of its own, which has not been built.

**Tests.** `nor_if_the_announcement_of_that_term_is_late_too` is expected to fail.
