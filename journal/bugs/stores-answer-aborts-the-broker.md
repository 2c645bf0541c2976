# An odd answer to a bulk delete aborted the broker, and Amazon's Object Lock would refuse every put

Status: fixed, other

**Found by.** A review of `object_store` 0.14.3, by reading.

**Cause.** The library unwraps its search for the key of each error in the answer. And it sends no checksum by default.

**Fix.** A panic within a request fails that request. Puts to Amazon carry a CRC-64. A compatible store gets a checksum only if the environment asks, since it may refuse one.

**Cost.** One pass of CRC-64 over each upload to Amazon, which has still never been tried. A stranger's key with `//` within a cluster's own folder still fails that folder's listing, and the error names it.

**Tests.** `an_error_for_a_key_that_was_not_to_be_deleted_fails_only_its_request`. `a_put_to_amazon_has_the_checksum_that_object_lock_demands` checks only the client's settings.
