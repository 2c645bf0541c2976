# On full disks the command line's deletions and moves never took effect

Status: fixed, other

Fixed. A regression of two fixes together. Found by a tester.

**How it showed.** Most brokers could not store the metadata. `hawser topic delete`, `topic settings` and `move` timed out and did nothing, however often they were run, so the disks stayed full.

**Cause.** The controller refuses such a change once, to have its broker ask whether the client still waits. That refusal waited to be stored like a change, so the second try was never sent.

**Fix.** A refusal waits for nothing.

**Test.** `a_refusal_does_not_wait_for_brokers_that_store_nothing`.
