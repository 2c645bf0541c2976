# A Deny in Kafka's spelling did not shut out a certificate

Status: fixed, security

Fixed. Security. The review's shell 12.

**How it showed.** Everybody was allowed to write, and one certificate was denied under the name that Kafka gives it. Its subject had an e-mail address, and its write was acknowledged.

**Cause.** The user's name was the subject as the certificate library prints it. Java has keywords for fewer attributes, and escapes more characters.

**Fix.** `access/src/subject.rs` spells subjects as Java does. ACLs and `security.super_users` match the former spelling too, so an upgrade lifts no Deny and locks nobody out.

**Cost.** A quota for such a user must be set again under the new name. Values in encodings other than ASCII and UTF-8 stay in hexadecimal, as before.

**Tests.** `a_subject_is_spelt_as_in_kafka_and_its_former_spelling_is_known`, whose expected names came from Java 17, and which fails with the library's spelling.
`a_certificate_is_denied_in_kafkas_spelling_and_in_that_of_earlier_releases`.

**Review.** Read only.
