# A cut-off broker described configs and quotas that had been replaced

Status: fixed, wrong answer

Fixed. The scenario `settings-under-fire` found it for configs, and a tester for quotas.

**Cause.** DescribeConfigs and DescribeClientQuotas waited a second for a controller, and then answered from the broker's own metadata.

**Fix.** They answer `REQUEST_TIMED_OUT` after 5 s, unless a controller confirms the metadata, or more than half of the brokers have reported, since the request came, that they have nothing later.
An acknowledged change is on half of the brokers, so one of those would have it. The lease's reports already carried all that this needs.
ACLs, users and reassignments were already described only after a controller's confirmation. Metadata and ListConfigResources list names, and may still be out of date.

**Cost.** While the controllers are down such a request takes about 2 s, where it took one.

**Test.** `a_cut_off_broker_describes_no_settings_but_one_among_most_others_needs_no_controller`.
