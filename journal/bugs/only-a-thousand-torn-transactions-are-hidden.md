# An unclean election hides at most 1,000 torn transactions of a partition

Open. A wrong answer. Found by reading.

**How it shows.** An operator gives up batches of more than 1,000 transactions. A `read_committed` consumer gets what is left of the further ones, and the command does not name them. Of 1,001 that were open at once, it gets all.

**Cause.** A replica reports only the first 1,000 that are to be [hidden](given-up-batch-tears-a-transaction.md), to bound its heartbeat. Its disk also keeps the headers of only 1,000 corrupt batches,
and one that is missing [leaves doubt](torn-transaction-is-not-always-hidden.md) about every transaction that was open there.

**Fix.** None has been tried. The disk could keep every header. The replica could leave out those that are hidden already, and the status ask for another election while any are left.

**Tests.** `any_number_of_torn_transactions_are_hidden` is expected to fail.
