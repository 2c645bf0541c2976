# After a reversal, a pattern consumer reads the topic that was set aside

Status: open

Found by a tester of clients' records. Without logins, a librdkafka consumer of the classic protocol that subscribed to `^.*scans.*` was given all of `__replaced.scans.1` again.

**Cause.** A listing of all topics has it, marked as internal, which librdkafka ignores. The group's offsets there are swept.

**A possible fix.** Leave such topics out of that listing, except for the `hawser` command.
