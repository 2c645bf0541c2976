# With a small `copyset_peers`, a drain gives one broker too many replicas

Status: open

Found by a tester, as a regression of [keeping peers few](../what-a-peer-costs.md#peers). With 18 brokers in three racks and `controller.copyset_peers=4`, the rack's four remaining brokers had 38, 23, 24 and 23 replicas, in two runs. On `a4ebb887` each had 27. The balancer then moved 12 off the fullest.

**Likely cause.** The search ranks peers beyond the limit above load. The default of 14 was not tried. No test is written.
