# A test's paused broker answered

Status: not fixed

The harness's fault. `kafkajs_goes_on_after_it_has_given_up_on_a_record` failed once in CI with "a paused broker has answered".

**Cause.** `kill` returns once SIGSTOP is queued for one thread. The others run on until that one has had a processor. On a busy machine they had time to store a write and answer it.

**Fix.** `Cluster::pause` waits until every thread is stopped or waits for a disk, which cures every test that pauses a node. The test is unchanged.
