# Records left all disks for a copy of the store that only one broker had, and a purge there counted as done

Status: fixed, lost data

**Found by.** A tester of tiering.

**How it showed.** One broker of three was pointed at a copy of the store, and 900 records went only there. With a mistyped prefix on the first broker, deleted topics stayed in the store.

**Cause.** Only first objects were checked against the brokers' signs, and a copy has those too. Purges were not checked at all.

**Fix.** Every write, sweep and purge lies between two [roll calls](../store-ownership.md), in which a sign counts only if it names the present processes. Three brokers purge, one after another.

**Cost.** Two listings and one read more for each upload. Deletions wait while half of the brokers are down, if any has restarted since.

**Tests.** `nothing_is_uploaded_to_a_copy_of_the_store_that_only_one_broker_has`, `a_deleted_topic_is_purged_though_the_first_broker_has_another_store`.
