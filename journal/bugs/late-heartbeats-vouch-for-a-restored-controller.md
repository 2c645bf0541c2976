# Heartbeats that were read after a controller's restore let it fork the metadata

Status: fixed, lost data

Fixed. Restored controllers began a second history, and refused the brokers that had the first. Found by the simulator, and then by a tester on real processes.

**How it showed.** In seed 1000006300018497 on `9813981b`, the network delivered old heartbeats to a restored controller's new process.
On real processes it took a pause of one controller. Two restored ones rightly waited for two brokers. The third woke, read old heartbeats from its sockets, and told them that it had heard those brokers.

**Cause.** Testimony counted for a second from when it was read. Nothing showed that it was given after the restore.

**Fix.** A controller sends brokers a *question*, a nonce, and their reports echo it. It draws a new one at its own start, and whenever it hears a new run of another controller, before it answers that run.
Only a report that echoes the present question shows that a broker has seen no more. Any report still proves that it has seen more.

| option | why not |
|---|---|
| One nonce for each run | The paused process reads the heartbeats that were sent to it, in the same run |
| Forget testimony after a pause | The heartbeats are read after that, and a frozen machine does not know that it was paused |

**Cost.** One more report from each broker when a controller starts, and a nonce for each controller in every heartbeat. A broker that can send to a controller but not hear it is no witness.
A broker of feature level 4 echoes nothing, and is believed as before until it is upgraded.

**Tests.** `reports_that_a_paused_controller_reads_late_vouch_for_no_restored_one`, `the_late_word_of_brokers_that_have_restarted_since_does_not_count`.
