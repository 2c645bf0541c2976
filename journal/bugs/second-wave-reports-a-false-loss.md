# A second mirror of the same name reported the first one's topics as missing

Status: fixed, wrong answer

Fixed. A tester went through the runbook twice, with other topics. The second `promote` exited with 1.

**Cause.** The last look at the source took in every promoted topic whose origin had the mirror's name.

**Fix.** Creating a mirror takes its name from the origins of promoted topics.

**Cost.** None.

**Test.** `a_later_mirror_of_the_same_name_does_not_miss_the_earlier_ones_topics`.
