# A part of a certificate's subject became a super user

Status: fixed, security

Fixed. Security (P58). Found by a tester who copied a value from Kafka.

**How it showed.** With `security.super_users="User:CN=ops,O=Depot"`, the holder of `CN=ops` had all rights, and the user that was meant had none.

**Cause.** Every list could be written as one string with commas. Kafka splits this one at semicolons.

**Fix.** The setting has a type of its own. A string means what it means in Kafka, and one with two readings is refused. The other kinds of value were then tried with Kafka's spellings and editors' habits.
That found two more: `--set rack=1.10` named the rack `1.1`, and a byte order mark became part of a password or of the node secret.

**Tests.** Those of `config/super_users.rs`, `a_name_that_looks_like_a_number_stays_as_it_was_written` and `what_an_editor_adds_is_no_part_of_a_secret`.
