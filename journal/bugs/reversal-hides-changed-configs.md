# A reversal did not say which configs the copies would lack

Status: fixed, other

Found by a tester who reversed a tiered topic.

**Cause.** The plan of a mirror describes only the topics whose names are free, and a reversal's are all taken. So it promised the other cluster's configs, and a tiered topic came back untiered without a word.

**Fix.** A reversal prints the same remarks as `mirror create`.

**Test.** `a_reversal_says_how_the_copies_will_differ`.
