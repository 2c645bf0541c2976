# Removing a quota of a kind that we lack was refused

Status: fixed, other

**How it showed.** By its source, Strimzi's user operator sends all four of Kafka's quotas, and marks the unused ones for removal. So it could set none.

**Cause.** The kind was checked before the flag for removal.

**Fix.** Removing `request_percentage` or `controller_mutation_rate` succeeds. Setting one is still refused, with the name to leave out.

**Test.** `a_quota_of_a_kind_that_is_not_enforced_can_be_removed_but_not_set`.
