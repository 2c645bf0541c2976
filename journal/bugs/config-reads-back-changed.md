# A topic config read back changed

Status: fixed, wrong answer

Fixed. A wrong answer. The review's clients 6.

**How it showed.** `cleanup.policy=delete,compact` was described as `compact,delete`, so a tool that compares the two never finished.

**Cause.** The parsed value was printed.

**Fix.** A config that a topic sets is described as it was written.

**Cost.** None.

**Tests.** `a_value_reads_back_as_it_was_written`, which fails with the old `value_in`.

**Review.** Read only.
