# What a broker writes on waking from a suspension expires early, if it dies before a controller answers it

Open. Lost data. What is left of [the review's faults 5](suspended-broker-stamps-early.md).

**How it shows.** A broker's monotonic clock stands still for 15 s, and no other replica takes over its partition. It wakes, takes a write, and is killed before
its next heartbeat is answered. That write expires 15 s early, unless its producer's own timestamp keeps it.

**Cause.** The broker learns what its clock has missed only from a controller's answer.

**Why it is open.** The disks, and all that the controllers have heard, are the same as if it had written first and been down for 15 s. To treat every crash as
such a suspension would delay all expiry by every broker's downtime. To ask a controller before each write would stop writes while there is none. Neither was built.

**Tests.** `what_a_leader_writes_on_waking_is_kept_even_if_it_dies_before_a_controller_answers` is expected to fail.

**Review.** No small cure was found. To count from the restart instead would keep the records of a broker that restarts often for ever.
