# Sort only what pays

2027-01-10. Current. It amends [the journal as the home of the data](log-structured.md), which sorted everything whenever it had the bandwidth.

## The problem

Sorting wrote every batch a second time. Under the fleet at 60,000 events a second, one shared device was sent 410 to 460 MB/s for 185 MB/s stored, which is about its limit.
The p99 was 240 to 545 ms, and stayed flat without sorting. On a cloud volume the headline rate would need 191 MB/s of 131.
