# Full disks flap under a lasting flood, and leaders with them

Status: open

The outside scenario `mix-small-disks` failed at `daeca043`, with seed 103496332. Nothing was lost, and the longest stall was 14 s. `ea781db6` has failed that scenario too.

Its flood filled what retention had freed, often within a second. In 100 s a disk filled up 76 times, and over a hundred leaders changed 36 times. So the ISRs were whole nine times, but never for long.

No cure has been tried, and no test shows it.
