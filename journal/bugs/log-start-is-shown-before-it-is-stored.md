# A log start offset is shown, and acted on, a moment before the brokers have stored it

Open. What [the fix of DeleteRecords](deleted-records-return-after-a-recovery.md) has left. Found by reading.

**How it shows.** Retention, or a DeleteRecords that is not acknowledged yet, advances a start, and a client sees it. Before a disk has stored it, the power fails and the controllers lose their disks. The earliest offset goes back.

**Cause.** A broker stores only what it has applied, and acts on all of that at once.

**A cure, untried.** Two entries for each start. The first is an intent, which brokers only store. Once half of them have, the controller commits the start itself. A recovery carries out the intents that it finds, and a change of the topic's settings drops them.

**Test.** `a_log_start_is_not_shown_before_it_is_stored` is expected to fail.
