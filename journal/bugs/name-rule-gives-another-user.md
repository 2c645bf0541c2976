# A rule for certificates gave another name than in Kafka

Status: fixed, security

Found by a tester, beside Kafka's own mapper. `RULE:(.*)/ext-$1/` gave `ext-CN=truck`, and in Kafka `ext-CN=truckext-`, so a copied denial bound nobody.

**Cause.** Java's `replaceAll` takes an empty match just after another match, and our library skips it. The library also reads `.*+` and `[[:alpha:]]` otherwise than Java.

**Fix.** The matches are walked as Java walks them. Possessive quantifiers and POSIX classes are refused.

**Cost.** Such a rule now gives another name than before, which the changelog says.

**Tests.** `a_pattern_that_can_match_nothing_matches_once_more_at_the_end_as_in_java`, `text_that_is_no_rule_is_refused`.
