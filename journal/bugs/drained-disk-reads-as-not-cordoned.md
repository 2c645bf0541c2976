# A drained disk reads as not cordoned while no controller answers

Status: fixed, wrong answer

Found by its author, who had written the behaviour down as a limit.

**How it showed.** DescribeLogDirs 5 waited a second for the active controller, and then said `IsCordoned=false` of every disk, drained or not.

**Cause.** The handler asked the controller what is being drained, and took silence for an empty list. We had believed that only the controller knows. But from feature level 5 on, each drain is in the metadata that every broker keeps, so that it outlasts a disaster.

**Fix.** The broker reads its own metadata. The round trip, its timeout and a field of the controller's answer are gone.

| rejected | why |
|---|---|
| An error while no controller answers | The sizes of the disks are wanted most just then |
| Every disk reads as cordoned then | True in that nothing can be placed, but a tool would take it for an operator's wish |

**What is left.** The answer is as old as the broker's metadata, as in Kafka. At level 4 no disk reads as cordoned, and the upgrade runbook says so.

**Test.** `a_drained_disk_is_cordoned_and_the_disks_are_still_described_without_a_controller` fails without the fix.
