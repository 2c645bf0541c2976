# One user's leak of transactional ids closed another's connection

Status: fixed, other

Found by a tester of tenants, with 210,000 ids.

**Cause.** All users shared one table of barriers, and a forgotten barrier refuses.

**Fix.** A full table keeps each user's newest entries in equal numbers, and what is forgotten counts only against that user.

**Cost.** A sort of 200,000 entries, once for every 100,000 new producers.

**Test.** `a_leak_costs_other_users_nothing_and_what_is_forgotten_is_never_taken_for_absent`.
