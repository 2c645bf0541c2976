# While a large cluster is founded, a controller can warn of lost decisions

Status: fixed, other

Wrong advice. Seen once, as 50 brokers and three controllers were founded at `02be78cc`.

**How it shows.** A controller logged that the controllers had restarted and could not tell whether they had lost decisions, named a broker to start, and offered `hawser controller recover`.
None had restarted. Within that second another controller became active, unaided.

**Cause.** Before founding, the controllers wait for brokers that are still opening their disks, which may hold an earlier cluster. That wait shared its text with the one after a restart.

**Fix.** It has its own text, which names the broker and says why.

**Test.** `controllers_that_wait_for_a_disk_to_open_before_founding_do_not_speak_of_lost_decisions`.
