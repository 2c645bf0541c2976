# After the cluster time went back, one object stopped a tiered partition's expiry

Status: fixed, other

**How it showed.** In seeds 1900000000006272, 1900000000006274 and 1900000000006389 the controllers lost decisions, and objects outlived their retention. No record was lost.

**Cause.** An object was dated by its greatest stamp. When the time goes back, a leader dates its log anew, but that covers only objects that end within the log as it was.
An object with batches from both before and after kept its stamp in the future, and held back all later ones until the time had caught up: nine years, in the second seed.

**Fix.** An object is dated by its last batch's stamp. No batch in it was appended later, so none expires early.

**Test.** `an_object_with_stamps_from_before_and_after_the_time_went_back_expires_in_time`, which fails without the fix.
