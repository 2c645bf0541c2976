# A second reversal dropped the first one's groups

Status: fixed, wrong answer

Fixed. A tester went back in two steps under one name. The first step's group went on at an old offset.

**Cause.** A running mirror from the same address passed for the remains of an interrupted run, and was replaced.

**Fix.** One with the same options is kept, and any other is refused.

**Test.** `a_reversal_does_not_replace_a_running_mirror_with_other_patterns`.
