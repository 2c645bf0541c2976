//! What the broker does differently for some clients. No other module knows a client's name.
//!
//! # Invariant
//!
//! A profile follows from the greeting and the request's version. A client that gives no name is only guessed at, and
//! never for an admin request or a commit. It gets nothing but what any client must expect: a later answer, an error, a
//! closed connection, or its records from the leader. Only [`Profile::counts_offset_commits`] and
//! [`Profile::writes_one_at_a_time`] trust it.

use hawser_protocol::kafka::Header;
use hawser_protocol::kafka::client::CLIENT_ID;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::produce;

use crate::event::Greeting;

/// What a connection's ApiVersions requests have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Software(Library);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Library {
    /// KafkaJS and kafka-python 2, among others. They greet only on their first connection.
    #[default]
    Unnamed,
    /// It gives no name, and greets in version 0, as aiokafka does.
    LikeAiokafka,
    /// From version 2 on.
    Librdkafka,
    /// Of version 1, or of none that can be told.
    OldLibrdkafka,
    KafkaPython3,
    /// It repeats any change after a closure, except a consumer's last commit.
    Java,
    /// Repeats any change after a closure: franz-go, the `hawser` command, and Java's admin client once it is told from a consumer.
    Persistent,
    /// From version 1.62 on, which repeats any deletion after a closure.
    Sarama,
    OldSarama,
    Other,
}

/// How one request is treated. A behaviour can go once the client that it names no longer needs it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    /// Metadata goes on listing a dead broker for a while. For librdkafka.
    pub lists_departed_brokers: bool,
    /// A refused OffsetFetch has the only error after which librdkafka asks again.
    pub calls_offsets_unstable: bool,
    /// An abort waits for an AddPartitionsToTxn that it may have overtaken. For librdkafka.
    pub abort_awaits_add: bool,
    /// If a batch in flight is refused during an abort, librdkafka waits until the transaction times out.
    pub abort_hangs_at_refusal: bool,
    /// Its connection is closed if no offsets follow its AddOffsetsToTxn, which ends a hang of librdkafka's.
    pub needs_reminder_of_offsets: bool,
    /// A successful abort is answered with the error that makes librdkafka take a new epoch. It
    /// would wait longer before each reconnection, up to 10 s.
    pub renews_epoch_after_abort: bool,
    /// A transaction's write gets no error that kafka-python 3 meets by taking a new epoch, since it
    /// then reports a commit that it never sent.
    pub makes_transaction_errors_fatal: bool,
    /// A connection is closed only behind its answers, and before a stopping broker hands its work
    /// over. aiokafka dies if a FindCoordinator gets no answer.
    pub answers_before_closing: bool,
    /// A connection that an abort makes suspect is closed before the abort is answered, and not at
    /// its next write. KafkaJS can lose records when it retries.
    pub closes_at_abort: bool,
    /// An abort leaves a connection trusted if each AddOffsetsToTxn was followed by offsets that were
    /// answered there. kafka-python 2 never reconnects to a coordinator.
    pub counts_offset_commits: bool,
    /// A refused commit gets only a closure, since its client would neither repeat it after an error nor raise that.
    pub hides_refused_commit: bool,
    /// Its client repeats a refused admin call unseen, so it needs no benefit of the doubt.
    pub repeats_unseen: bool,
    /// Its consumer closes the connection to a coordinator when it turns to another. For librdkafka.
    pub follows_coordinator: bool,
    /// It has one idempotent write in flight, and KafkaJS can lose records when it retries. So a write waits
    /// while its producer is read from the archive, and is not refused for a re-created topic.
    pub writes_one_at_a_time: bool,
    /// If its batches [look like KafkaJS's](hawser_protocol::batch::Submitted::has_zeros_for_unknown) too, a Produce request
    /// is taken whole or not at all, since one partition's error makes it take back or repeat them all.
    pub may_repeat_whole_requests: bool,
    /// Once KafkaJS has been sent to a follower, it asks no other broker for five minutes, even if
    /// that one has died.
    pub ignores_rack: bool,
    /// A transaction's write that may be late gets a final error, and its connection is closed only at
    /// the abort. KafkaJS would meet a closure with a retry in which it spreads its records anew.
    pub fails_doubtful_writes: bool,
}

impl Profile {
    /// See [`Self::may_repeat_whole_requests`].
    pub fn is_like_kafkajs(self, request: &produce::Request) -> bool {
        let mut batches = request.partitions.iter().flat_map(|it| &it.batch);
        self.may_repeat_whole_requests && batches.any(|it| it.has_zeros_for_unknown)
    }
}

impl Software {
    pub fn note(&mut self, Greeting { name, version, request_version }: &Greeting) {
        let is_librdkafka = name.contains("rdkafka") || name.starts_with("confluent-kafka");
        self.0 = match name.as_str() {
            "" if (self.0, *request_version) == (Library::Unnamed, 0) => Library::LikeAiokafka,
            "" => self.0,
            "kafka-python" => Library::KafkaPython3,
            "apache-kafka-java" => Library::Java,
            "kgo" | CLIENT_ID => Library::Persistent,
            "sarama" if numbers_of(version) >= Some((1, 62)) => Library::Sarama,
            "sarama" => Library::OldSarama,
            _ if !is_librdkafka => Library::Other,
            _ if major_of_librdkafka(version) >= Some(2) => Library::Librdkafka,
            _ => Library::OldLibrdkafka,
        };
    }

    /// Java's consumer asks for no metadata on its connection to its coordinator, and has another default client id.
    pub fn note_request(&mut self, Header { key, client_id, .. }: &Header) {
        if self.0 == Library::Java
            && (*key == ApiKey::Metadata
                || *key == ApiKey::OffsetCommit
                    && client_id.as_ref().is_some_and(|it| it.starts_with("adminclient-")))
        {
            self.0 = Library::Persistent;
        }
    }

    pub fn profile(self, key: ApiKey, version: i16) -> Profile {
        let none = Profile::default();
        match self.0 {
            Library::Unnamed => {
                let is_like_kafkajs = version_of_kafkajs(key) == Some(version);
                Profile {
                    closes_at_abort: is_like_kafkajs,
                    writes_one_at_a_time: is_like_kafkajs,
                    may_repeat_whole_requests: is_like_kafkajs,
                    ignores_rack: is_like_kafkajs,
                    fails_doubtful_writes: is_like_kafkajs,
                    counts_offset_commits: (key, version) == (ApiKey::TxnOffsetCommit, 2),
                    ..none
                }
            }
            Library::LikeAiokafka => {
                Profile { closes_at_abort: true, answers_before_closing: true, ..none }
            }
            Library::Librdkafka | Library::OldLibrdkafka => Profile {
                lists_departed_brokers: true,
                calls_offsets_unstable: true,
                abort_awaits_add: true,
                abort_hangs_at_refusal: true,
                needs_reminder_of_offsets: true,
                follows_coordinator: true,
                renews_epoch_after_abort: self.0 == Library::Librdkafka,
                hides_refused_commit: true,
                ..none
            },
            Library::KafkaPython3 => {
                Profile { makes_transaction_errors_fatal: true, hides_refused_commit: true, ..none }
            }
            Library::Java => Profile { repeats_unseen: key != ApiKey::OffsetCommit, ..none },
            Library::Persistent => Profile { repeats_unseen: true, ..none },
            Library::Sarama | Library::OldSarama => {
                use ApiKey::{DeleteGroups, DeleteRecords, DeleteTopics, OffsetDelete};
                let is_deletion =
                    [DeleteGroups, OffsetDelete, DeleteTopics, DeleteRecords].contains(&key);
                let repeats_unseen = is_deletion && self.0 == Library::Sarama;
                Profile { repeats_unseen, hides_refused_commit: true, ..none }
            }
            Library::Other => none,
        }
    }
}

/// A binding gives either a version that follows the library's, or one like `0.14.0-librdkafka-2.2.0`.
fn major_of_librdkafka(version: &str) -> Option<u32> {
    version.rsplit("rdkafka-").next()?.split('.').next()?.parse().ok()
}

/// The major and the minor version.
fn numbers_of(version: &str) -> Option<(u32, u32)> {
    let mut numbers = version.trim_start_matches('v').split('.').map(|it| it.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

fn version_of_kafkajs(key: ApiKey) -> Option<i16> {
    use ApiKey::*;
    match key {
        Fetch => Some(11),
        Produce => Some(7),
        Metadata => Some(6),
        FindCoordinator => Some(2),
        InitProducerId | AddPartitionsToTxn | AddOffsetsToTxn | TxnOffsetCommit | EndTxn => Some(1),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(greetings: &[(&str, &str, i16)], produce_version: i16) -> Profile {
        let mut software = Software::default();
        for &(name, version, request_version) in greetings {
            software.note(&Greeting {
                name: name.into(),
                version: version.into(),
                request_version,
            });
        }
        software.profile(ApiKey::Produce, produce_version)
    }

    #[test]
    fn a_client_that_names_itself_is_not_guessed_at() {
        assert_eq!(profile(&[("kafka-go", "0.4.47", 3)], 7), Profile::default());
        assert!(!profile(&[("sarama", "1.62.0", 3), ("", "", 0)], 7).closes_at_abort);
        assert!(profile(&[], 7).writes_one_at_a_time && !profile(&[], 8).writes_one_at_a_time);
    }

    #[test]
    fn only_librdkafka_2_and_later_is_told_that_its_abort_has_failed() {
        for (name, version, renews) in [
            ("librdkafka", "2.0.2", true),
            ("confluent-kafka-python", "2.16.1-rdkafka-2.16.1", true),
            ("rdkafka-ruby", "0.14.0-librdkafka-2.2.0", true),
            ("rdkafka-ruby", "2.0.0-librdkafka-1.8.2", false),
            ("librdkafka", "unknown", false),
            ("", "2.0.2", false),
        ] {
            let found = profile(&[(name, version, 3)], 9).renews_epoch_after_abort;
            assert_eq!(found, renews, "{name} {version}");
        }
    }
}
