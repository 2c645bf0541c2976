# A librdkafka consumer did not resume after a blackout

Open, and not traced. A stall of one client.

**How it showed.** On `2f2c448f`, at a load average of about 280 on 32 cores, two of torture's tests failed: `every_file_system_shuts_down_and_is_mounted_again_one_by_one` and `seed_8`.
In each, the librdkafka consumer of the topic with transactions read nothing more after all brokers had been down, and was given 120 s.
The cluster was healthy. Java's consumer read the same partitions to their ends, and the three other librdkafka consumers resumed.

On `b4f1a42a`, with only the tests running, `an_empty_replica_and_one_that_fell_behind_wait_for_the_one_that_has_it_all` failed in the same way. So it needs no overload, and a regression is not ruled out.

In [a long run](../last-check.md#an-hour-of-torture), one stopped at a blackout too. It logged no further connection in 53 minutes of faults, which points to a hang within the client.

**Suspected.** The two tests' logs show that the consumers had gone back to their bootstrap addresses. That makes librdkafka's producer [wait on a broker that it has dropped](librdkafka-hangs-after-a-short-blackout.md), and its consumer may do the same.
They had no debug log, so a fault of Hawser's is not ruled out. Kafka was not tried.

**Test.** None repeats it. The tests are unchanged.
