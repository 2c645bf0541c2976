# The cluster's defaults escaped the topic policy

Status: fixed, lost data

Found by a tester. Under `controller.policy.retention.min=1h`, setting the default `log.retention.ms=1000` was taken, and deleted the records of every topic without a value of its own. An empty `cleanup.policy` passed `retention.max`. The old AlterConfigs, which replaces all configs, removed the whole policy and the protected topics without naming them.

**Cause.** Only requests that name a topic passed `Policy::admit`, and it took "does not delete" for "is only compacted".

**Fix.** Each topic that a new default would change passes `admit`, under the policy that the same request leaves in force. No cleanup counts as endless retention. A replacing request must name each key of the policy, as it already had to name each topic default.

The earlier idea, to judge the defaults as one topic without configs, would have refused defaults that only exempt topics use, and missed a min ISR that is capped by a topic's replicas.

**Tests.** `nor_does_a_change_of_the_clusters_defaults`, `a_new_topic_that_breaks_a_bound_is_refused_with_the_rule`, `a_request_that_replaces_all_configs_resets_no_default_that_it_does_not_name`.
