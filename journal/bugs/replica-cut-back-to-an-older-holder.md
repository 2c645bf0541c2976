# A replica was cut back to a holder whose disk was older still

Status: fixed, lost data

Fixed. Lost data. Found by the simulator's runs with no budget.

**How it showed.** After a blackout two disks had been restored, and the third was empty. The controllers noticed that one had gone back, though it still had the last
acknowledged record. The other lacked that record unnoticed. It led, and the first was truncated to match.

**Cause.** A replica that is no holder counted only as a witness, and this one had not heard that its record was committed.

**Fix.** A complete replica whose log extends the best holder's leads in its place. It has whatever that holder has.

**Cost.** One more field in a candidate's report.

**Tests.** `a_replica_that_is_no_holder_is_not_cut_back_to_an_older_one_that_is`, which fails if no extension is looked for.

**Review.** Read only. Nothing was found.
