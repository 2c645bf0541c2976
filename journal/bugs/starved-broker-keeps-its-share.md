**Fix.** It [hands leaders over](../leaders-by-capacity.md) until its queue is gone, and gets them back a few at a time.

**Tests.** `a_starved_broker_soon_leads_only_what_it_can_take_and_then_hardly_anything_changes`, `a_broker_that_can_take_half_its_leaders_keeps_its_replicas_in_sync`.
