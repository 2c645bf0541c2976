# `hawser produce` went on in a re-created topic, or failed, by chance

Status: fixed, other

Fixed. Found by reading every command for topics that it knows only by name.

**How it showed.** If the new topic had the same leaders, the command wrote on to partitions that it had not used yet, and reported all its lines as written. At any other it failed.

**Fix.** It produces by the topic's id, and so always fails.

**The other commands.** `topic delete`, `grow` and `settings`, `move`, `elect-unclean`, `group reset`, `consume` and `verify` act by id. ListOffsets and DescribeConfigs have no field for one,
so `topic describe`, `topic settings` and `group describe` can mix two topics in one report, if the topic is deleted and created between two of their requests. They store nothing from that.

**Test.** `produce_writes_nothing_to_a_topic_that_was_created_again`.
