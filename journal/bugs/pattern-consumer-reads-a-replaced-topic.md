# After a reversal, a pattern consumer reads the topic that was set aside

Status: fixed, wrong answer

Found by a tester of clients' records. Without logins, a librdkafka consumer of the classic protocol that subscribed to `^.*scans.*` was given all of `__replaced.scans.1` again.

**Cause.** A listing of all topics has it, marked as internal, which librdkafka ignores. The group's offsets there are swept.

**Fix.** A Metadata response for all topics leaves such topics out, except for the `hawser` command. They can still be asked for by name.

**Test.** `a_replaced_topic_is_listed_only_to_the_command`, with kcat.
