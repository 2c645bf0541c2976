# A reversal lost tombstones, the site's own configs, and a topic's protection

Status: fixed, lost data

Found by testers of two sites and of tenants.

| how it showed | cause | fix |
|---|---|---|
| The topic that was set aside lost its tombstones after `delete.retention.ms` | It kept its compaction settings | `Topic::compaction` has none for it |
| A topic came back untiered and with a lower min ISR | The copy took the cluster's defaults | It takes the replaced topic's replication factor, and the configs that no source dictates |
| A user with Delete on the cluster deleted a protected topic's records | The policy and the rights went by the new name | The policy also goes by the former name, and only a super user may delete it |

**Cost.** None known.

**Tests.** `a_topic_that_is_set_aside_is_compacted_no_more` and `a_reversal_keeps_the_sites_own_configs_and_the_protection_of_what_it_sets_aside`.
