//! Which client plays which scenario. Each test has a cluster of its own.

mod aborts;
mod bad_input;
mod beside_kafka;
mod blackouts;
mod connect;
mod franz_suite;
mod hand_overs;
mod internal_topics;
mod last_replica;
mod lost_lease;
mod migration;
mod mirrors;
mod mixed_groups;
mod mutants;
mod ordinary_use;
mod pipelining;
mod quotas;
mod requests;
mod scenarios;
mod sequences;
mod share_groups;
mod streams;
mod tiering;
mod tools;

/// Each plays `every_codec`, `every_codec_of_a_topic`, `through_a_blackout`, `over_skipped_offsets` and `eager_group`, and those listed for it.
macro_rules! plays {
    ($($module:ident($client:ident): $($scenario:ident),+;)*) => {$(
        mod $module {
            plays!(@each $client: every_codec, every_codec_of_a_topic, through_a_blackout, over_skipped_offsets, eager_group,
                $($scenario),+);
        }
    )*};
    (@each $client:ident: $($scenario:ident),+) => {$(
        #[test]
        fn $scenario() -> anyhow::Result<()> {
            crate::scenarios::$scenario(hawser_clients::Client::$client)
        }
    )+};
}

plays! {
    java(Java): cooperative_group, broker_assigned_group, transactions_outlive_their_coordinator,
        transactions_outlive_another_broker,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
    kcat(Kcat): cooperative_group;
    confluent_kafka(ConfluentKafka): cooperative_group, broker_assigned_group,
        transactions_outlive_their_coordinator,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
    franz_go(FranzGo): cooperative_group, broker_assigned_group,
        transactions_outlive_their_coordinator,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
    sarama(Sarama): transactions_outlive_their_coordinator,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
    kafkajs(KafkaJs): transactions_outlive_their_coordinator,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
    // Once its coordinator refuses a connection it drops the request and hangs, also with Kafka.
    kafka_python(KafkaPython): transactions_outlive_another_broker,
        writes_on_in_a_re_created_topic, transactions_go_on_in_a_re_created_topic,
        writes_on_after_it_has_expired, transactions_go_on_after_it_has_expired,
        transactions_go_on_through_aborts_and_moves,
        writes_on_after_an_unclean_election;
}
