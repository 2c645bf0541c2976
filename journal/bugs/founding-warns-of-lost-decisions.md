**Cause.** Before founding, the controllers wait for brokers that are still opening their disks, which may hold an earlier cluster. That wait shared its text with the one after a restart.

**Fix.** It has its own text, which names the broker and says why.

**Test.** `controllers_that_wait_for_a_disk_to_open_before_founding_do_not_speak_of_lost_decisions`.
