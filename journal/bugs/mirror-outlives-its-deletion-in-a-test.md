# A test took a mirror that was deleted and created again for a new one

Status: fixed, other

The test's fault. `the_end_of_compaction_reaches_the_copy_while_a_partition_is_offline` failed once in CI, since the status never said that configs were held back.

**Cause.** It deletes the mirror so that the source is out of sight, kills a broker there, and creates the same mirror again, 33 ms later in that run. A broker gives its mirrors' threads the metadata at most every 100 ms, so they never saw the deletion.
They had had the source in sight throughout, and had fetched every partition meanwhile. So it could not have been restored, and they rightly took its configs whole.

In eight runs of a script with those steps, the threads survived once. That run held nothing back, and the other seven did.

**Fix.** This test and its neighbour wait until the mirror's metrics have gone, which come from those threads. Their assertions are unchanged. The neighbour could only have passed without testing anything.
