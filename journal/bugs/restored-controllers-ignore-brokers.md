# Restored controllers ignored the running brokers for good

Status: fixed, other

Fixed. A stop. The review's controller 2.

**How it showed.** Three restored controllers that found each other before a broker spoke fenced every broker, and nothing failed over again.

**Cause.** Once a new term had begun, every older witness looked smaller than their log, and the brokers' heartbeats were dropped without a word.

**Fix.** A witness of our own log that our history does not account for halts the controllers, whatever its term, and they salvage.

**Cost.** None.

**Tests.** `restored_controllers_that_elect_a_leader_before_a_running_broker_speaks_still_salvage`.
It fails if the controllers do not halt.

**Review.** Read only.
