# Some classes in a pattern are refused although Kafka takes them

Open in part. A refusal (P47). Found by a tester of the clients.

**How it shows.** With `group.protocol=consumer`, a subscription to `[\w-.]+` or `\pL+` gets `INVALID_REGULAR_EXPRESSION`. Kafka 4.4 takes both. So it did `\Qscans.\E.*`, which Java's `Pattern.quote` makes.

**Cause.** Patterns are parsed by `regex-syntax`, whose syntax is near that of Kafka's RE2/J but not the same.

**Fix.** A quotation is now rewritten before it is parsed, at no cost. Nothing has been tried for the classes. Write `[\w.-]` and `[[:alpha:]]` instead: topic names have only ASCII.

**Tests.** `what_java_quotes_matches_only_itself`. `every_class_that_kafka_takes_is_taken` is expected to fail.

**Review.** A running broker takes the quotation, and still refuses the two classes. The rewriting was read, and no fault was found.
