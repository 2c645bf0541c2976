# Some classes in a pattern were refused although Kafka takes them

Status: fixed, other

Fixed. A refusal (P47). Found by a tester of the clients.

**How it showed.** With `group.protocol=consumer`, a subscription to `[\w-.]+` or `\pL+` got `INVALID_REGULAR_EXPRESSION`. So did `\Qscans.\E.*`, which Java's `Pattern.quote` makes. Kafka 4.4 takes all three.

**Cause.** Patterns are parsed by `regex-syntax`, whose syntax is near that of Kafka's RE2/J but not the same. Its classes nest and combine, so `[a-c&&b]` was even taken, with another meaning.

**Fix.** `pattern/re2.rs` rewrites quotations and whole classes, member by member. A Unicode class stands for its ASCII members, which is exact for topic names. In a transactional id it matches no other letter.

**Tests.** `every_class_that_kafka_takes_means_what_it_means_there` fails without the fix. Its expectations come from RE2's syntax, not from a run of Kafka.
