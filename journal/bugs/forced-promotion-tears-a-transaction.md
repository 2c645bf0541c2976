# A forced promotion can show a part of a transaction

Open, and known since the mirror was built. No fix has been tried.

**Cause.** Each partition is copied by itself, so one may have a transaction's commit while another lacks even its records.

**Next.** Committing an open transaction whose marker another partition has would mend some cases. The rest take cutting committed records back, or holding each marker back until all partitions have passed a common point.

**Test.** `a_forced_promotion_shows_all_of_a_transaction_or_none` is expected to fail.
