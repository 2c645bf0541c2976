# A reversal did not list a transaction that the promotion had aborted

Status: fixed, lost data

Fixed. Lost data, for an operator who followed the manual. Found by a tester.

**How it showed.** A transaction was copied, committed at the first site, and aborted at the second by `promote --force`. `reverse --plan` listed only its marker, so saving what it listed saved none of its records.

**Cause.** The fork was the copy's high watermark. The bytes are equal up to there, but not their fate.

**Fix.** The fork is where the first open transaction begins, or 0 if that is unknown.

**Test.** `a_reversal_lists_a_transaction_that_was_committed_here_and_aborted_there`.

The same tester found that a copy was promoted although the controller had refused a config of its source, such as compaction on a tiered copy. A survey now compares the configs:
`a_copy_is_not_promoted_while_a_config_of_its_source_is_refused`.
