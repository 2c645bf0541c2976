# Unreadable sectors are tried again in only 100 places of a replica

Open. Lost data, if no other replica has the batches. Found by reading.

**How it shows.** A replica loses batches to more than 100 separate sectors, which later work again. The batches of the further sectors stay missing.

**Cause.** The catalog [remembers](readable-again-sector-stays-a-gap.md) at most 100 places for each replica.

**Fix.** None has been tried.

**Tests.** `any_number_of_sectors_that_can_be_read_again_cost_nothing` is expected to fail.
