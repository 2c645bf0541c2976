# A reversal can delete an unlisted record of a restored site that has written its last record again

Open. A tester found this cost of [the fix for needless refusals](reversal-takes-compaction-for-a-loss.md).

**Cause.** A record that the second site has compacted or expired counts as got if a later one is the same. A restored first site may take a new record, and then the old last one again, with its offset and timestamp.

**Next.** Keep a digest of all records below the fork, or have the first site know that it was restored.

**Test.** `a_repeated_last_record_vouches_for_no_new_one` is expected to fail.
