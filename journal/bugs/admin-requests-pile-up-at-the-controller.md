# Large admin requests could pile up at the controller

Status: fixed, other

Fixed. Exhausted memory. Found while the bound in `docs/limits.md` was derived.

**How it showed.** By reading. A thousand requests of 16 MiB could wait for their turn to create or alter topics. And the controller's mailbox took all that came during a step.

**Cause.** Only each broker limited its requests, to four at a time. But there may be hundreds of brokers, each repeats a request every second, and it takes the next one when the last has timed out.

**Fix.** The creation queue takes no more once it holds 64 MiB. At most four admin requests of over 64 KiB wait for one step. The others are dropped, as a broken link would drop them.

**Cost.** A dropped request waits a second for its repeat. Under a flood of large admin requests, another large one may time out.

**Tests.** `large_requests_wait_only_while_there_is_memory_for_them` and `only_a_few_large_admin_requests_wait_for_one_step_of_the_controller`, each seen to fail with its limit taken out.

**Review.** Read for a request that is dropped for good. Each that is let through causes a step, and each step makes room, so none was found. The places go to whoever comes first, and not round the brokers.
