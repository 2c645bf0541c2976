# A record is cut from a replica that was still being backfilled, if every holder was restored to just before it

Status: fixed, lost data

Fixed. Lost data, and its offset is used again.

**How it showed.** A new replica with a gap had stored the last acknowledged write, but had not heard that it was committed. After a blackout, every holder's disk was restored to the moment before that write. A holder led, and the new replica cut the record.

**Cause.** The disks are what they would be had the power failed while the holders were storing that write. So nothing can detect the restore, and a wait or a skip would hit plain blackouts too. But keeping the record is right in both histories,
and a complete replica that is ahead does keep it, by leading. One with a gap could not lead, since it would count as a holder, and a move could then drop the only replicas that have its gap.

**Fix.** It leads as a *stand-in*, which the partition's metadata records. A stand-in releases no holder and ends no move, and hands over once its in-sync followers have its log's end. It then rejoins the ISR like any other replica, when its gap is filled.
Having the winner fetch the tail before the election would have needed a second way to match logs, beside the followers' own.

**Tests.** `skips::a_replica_with_a_gap_that_is_ahead_of_every_holder_leads_until_they_have_its_last_records`. In `a_plain_power_loss_skips_no_offset_though_the_new_replica_of_a_move_is_ahead`, the write that was never acknowledged is now kept.
The simulator lets a stand-in become a holder with a gap, if it has the last commit and every earlier holder stays one.
