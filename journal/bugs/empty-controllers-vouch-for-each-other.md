# An emptied controller took another empty one's word, and the metadata forked

Status: fixed, wrong answer

Fixed. A wrong answer (P15, P55). The simulator found it as seed 1000000770000577.

**Cause.** The only voter was emptied. The other controller in its file was still joining, and had no log. That one counted as a voter that had kept running, so the survey ended without asking the brokers.
A removed controller then spread its old log, and the brokers that had seen more exited.

**Fix.** A survey that finds no log at all always heeds the brokers.

**A wrong guess.** The removed controller seemed to be the one that vouched, as one of two voters. A story of that passed without any fix: its log ends in the joint membership, which already calls for the brokers.

**Test.** `running_voters_that_are_empty_too_are_no_substitute_for_the_brokers`.
