# An idempotent KafkaJS producer failed every send for good

Status: fixed, other

Found by a tester of `885b8202`.

**How it showed.** After one record that was too large, or one `kill -9`, all 358 later sends failed, and 1,795 of their 2,154 records were stored.

**Cause.** KafkaJS takes back the sequences of a whole request. Each partition [refuses a reused sequence once](kafkajs-refused-for-good.md), so two of them took turns.

**Fix.** Its request is taken whole or not at all: the batches that are sure to be appended go last, and only if no other was refused.
At first any refusal counted. A second tester found that kafka-python 2.2 with idempotence looks the same, and that a partition under min ISR then failed 75 of its 500 records for a healthy topic. So with idempotence only three errors count, none of which lasts.

**Cost.** Each batch of such a request is judged twice.

**Tests.** The stories in `kafkajs/wholes.rs`.
