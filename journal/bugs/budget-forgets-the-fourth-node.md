# The chart's disruption budget forgot the fourth node

Status: fixed, wrong answer

Found by a tester, with Kubernetes' own controllers. While the only pod of the second StatefulSet was gone, a second eviction was allowed, and a partition refused writes.

**Cause.** For `maxUnavailable`, Kubernetes adds up only the sets that still have a pod.

**Fix.** The budget gives `minAvailable` as a number.

**Test.** `the_charts_nodes_take_their_zones_serve_prometheus_and_are_counted_by_the_budget`.
