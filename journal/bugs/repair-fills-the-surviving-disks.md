# A repair filled the surviving disks, and writes were refused

Status: fixed, other

Found by a tester of limits, and a tester of repairs.

**How it showed.** One broker of four died with disks at 82%, and up to 2,152 of 38,000 writes were refused. One dead disk filled its neighbour from 56%. After a change of controller, a move of 200 MB to a stopped broker with 150 MB was taken.

**Cause.** A repair had to leave only a twentieth of a disk free, unknown space counted as enough, and nothing looked again.

**Fix.** [One ceiling](../one-gate-for-moves.md) for all moves, which only a last copy passes. Unknown space is none. A new replica gives its space back once half of the headroom is gone.

**Cost.** Partitions that do not fit stay on two copies, and the status says so. Reassignments and drains beyond 85% are refused.

**Tests.** `a_repair_stops_at_the_ceiling_and_says_so_but_a_last_copy_goes_past_it`, `a_move_whose_disk_fills_meanwhile_gives_its_space_back`, `a_move_to_a_disk_of_unknown_space_is_refused`.
