# After a batch of `__transaction_state` was given up, the next transaction could decide a forgotten one

Status: fixed, wrong answer

Fixed. A wrong answer. The review's R16.

**How it showed.** The coordinator no longer knew of an open transaction, and kept its producer id. That producer's next commit marker then covered the forgotten records too.

**Cause.** A coordinator gave new producer ids only where its log had been cut short, and not where it had a gap.

**Fix.** Every id with no record after a gap that was given up gets a new producer id.

**Cost.** Idle producers of that partition must be restarted after such a loss. The forgotten transaction stays open until it is aborted.

**Tests.** `the_next_transaction_does_not_decide_one_whose_coordinator_record_was_given_up`, which sees one producer id without the fix.

**Review.** Read only. The load stops at the end of every gap, and a load that is repeated there marks the same ids.
