# Share fetches escaped quotas

Status: fixed, other

**How it showed.** Under a `consumer_byte_rate` of 100,000, a member of a share group fetched 400 kB in 2 ms, and was told no throttle time.

**Cause.** Most answers are encoded early, to learn their size. A ShareFetch's was among them, so the quotas and the ledger of `hawser top` saw only bytes, and passed over it.

**Fix.** It stays as it is until it is written, as a Fetch's does.

**Test.** `a_member_that_overspends_its_quota_is_told_to_wait_and_is_held_to_that`.
