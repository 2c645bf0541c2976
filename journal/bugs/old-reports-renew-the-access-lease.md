# A broker that is cut off can serve a revoked user for 10 s, if other brokers' old reports reach it late

Open. Security. What is left of [a revocation that was acknowledged too soon](revocation-acknowledged-too-soon.md). Found by its reviewer, and reproduced in a unit test only.

**How it shows.** While the controllers are down, the brokers report that to one another. One broker is paused, or the reports to it are delayed. The controllers return, but cannot reach it, and a revocation is acknowledged.
That broker then reads the old reports, and goes by its old users and ACLs for up to 10 s more. It must hear no fresh word from any node meanwhile.
A pause alone did not do it with real processes, presumably because the change itself was then waiting too.

**Cause.** A report renews the lease from when it is read. By reading, so does the answer of a controller that is unsure of the time, since it does not name the heartbeat that it answers.

**What is left to try.** To have each report name a reading of its receiver's clock, and to count the lease from that. This needs a new field, which has not been built.

**Tests.** `it_stays_in_doubt_although_it_finds_another_brokers_old_report_waiting` is expected to fail.
