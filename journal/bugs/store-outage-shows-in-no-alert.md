# No alert showed that tiered records could not be read

Status: fixed, other

Found by a tester. The only rule about the store went by overdue uploads.

**Fix.** `HawserTieredRecordsUnreadable` fires while over a tenth of a broker's requests to the store fail, or while it keeps meeting lost objects. The status still only warns.

**Test.** `every_alert_fires_for_its_trouble_and_none_for_a_sound_cluster`.
