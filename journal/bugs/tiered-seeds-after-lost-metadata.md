# After the controllers have lost decisions, tiered records may expire late, and one simulated cluster stayed offline

Open. No record was lost. Four of the 500 seeds from 1900000000006000 failed, which run only tiered topics and spare no controller.

**Late expiry.** In seeds 1900000000006272, 1900000000006274 and 1900000000006389, objects outlived their retention by over ten seconds.
The cause is not known. Keeping an object's first date when the cluster time goes back again changed nothing.

**Offline.** In seed 1900000000006252, after repeated restores of all controllers, one restored disk and two emptied ones, two partitions
stayed offline through `hawser resume --empty-disks --in-sync`. Whether tiering has a part in that is not known.

**Test.** Those seeds, by `hawser-sim replay`. They drift as the code changes, and no story stages them yet.
