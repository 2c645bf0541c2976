# One send of KafkaJS fails if its transactional id went dormant after an abort

Open, and it has no test yet. A tester found this cost of [the fix for idle ids](idle-transactional-ids-fill-a-coordinator.md), which has the cause and a cure to try.
