# The Helm chart restarted two nodes at once

Status: fixed, other

Fixed, though no Kubernetes has run it. It broke P57. Found by a reader of the manual, where it stood as a limit.

**Cause.** The first three nodes and the others are two StatefulSets, which Kubernetes updates side by side, whatever the disruption budget says. Within one set it went on 30 s after a node was ready, whether or not its replicas had caught up. Either can leave a partition under min ISR.

**Fix.** Both sets are `OnDelete`, and `containers.md` has a loop that deletes a pod only while `hawser status --wait` succeeds. One merged set would have left the guess of 30 s, and given the further nodes new, empty volumes.

**Cost.** `helm upgrade` alone restarts nothing, as with the Debian package.

**Test.** `the_charts_nodes_are_restarted_one_at_a_time_and_only_in_a_healthy_cluster` runs that loop against a stand-in for `kubectl`. `helm lint` and `helm template` 4.2 pass.
