# Two disks that were mounted late forked the metadata

Status: fixed, lost data

Fixed. Acknowledged changes were undone, with no disk lost and no command given. Found by a tester.

**How it showed.** Of three nodes with both roles, one was down during a deletion and a creation. The other two then started on empty mount points. The controllers recovered from the stale copy, and later refused the real disks.

**Cause.** An empty disk counted as a report, however many brokers showed one. The model check asked only that no *remaining* disk had more, and took an emptied disk for gone.

**Fix.** Brokers that show other disks than their own have not reported, if they are enough to have made a change count. The status names them.
The model now demands that no change which counted is missing, whatever became of the disks. Its excuse for a broker that only emptied disks knew of is gone, since that broker's registration counted too.
A broker whose disks had all failed is expected to show those, or a power cut that fails the disks first would need an operator.

**Cost.** If half of the brokers have lost their disks and the controllers restart, it takes `hawser resume --empty-disks`, which the partitions needed already. If the controllers have lost decisions too, it takes `hawser controller recover`.
That includes two of three nodes with both roles beside a third that runs. The third may have been cut off while they acknowledged a change, and cannot tell that from their deaths.
With logins no Kafka port is open during that wait, as a tester found, so `hawser resume` now takes `--http` (`a_cluster_with_logins_resumes_without_its_disks_although_no_kafka_port_is_open`).

**Why the nodes cannot decide this.** In both of these histories, most controllers restart with the same log, C shows the same disk or memory, and A and B show empty folders:

1. Nothing was decided after that log's end, and A and B have lost their disks.
2. C missed a moment, in which A and B stored a change that was acknowledged. The controllers were restored to just before it, and the disks of A and B are not mounted yet.

So the simulator's operator gives that consent, and only while half of the brokers lack the disks that the metadata lists for them. Its fault `LateMounts` is the second history, and fails a run in which the controllers go on.

**Tests.** `brokers_whose_disks_are_not_mounted_are_awaited_if_they_are_half`, `the_metadata_does_not_fork_through_two_restores_and_emptied_disks`.
