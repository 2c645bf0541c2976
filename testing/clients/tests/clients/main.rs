//! Which client plays which scenario. Each test has a cluster of its own.

mod bad_input;
mod beside_kafka;
mod franz_suite;
mod requests;
mod scenarios;
mod streams;
mod tools;

macro_rules! plays {
    ($($module:ident($client:ident): $($scenario:ident),+;)*) => {$(
        mod $module {$(
            #[test]
            fn $scenario() -> anyhow::Result<()> {
                crate::scenarios::$scenario(hawser_clients::Client::$client)
            }
        )+}
    )*};
}

plays! {
    java(Java): every_codec, through_a_blackout, eager_group, cooperative_group,
        broker_assigned_group, transactions;
    kcat(Kcat): every_codec, through_a_blackout, eager_group, cooperative_group;
    confluent_kafka(ConfluentKafka): every_codec, through_a_blackout, eager_group,
        cooperative_group, broker_assigned_group, transactions;
    franz_go(FranzGo): every_codec, through_a_blackout, eager_group, cooperative_group,
        broker_assigned_group, transactions;
    sarama(Sarama): every_codec, eager_group, transactions;
    kafka_python(KafkaPython): every_codec, eager_group, transactions;
    kafkajs(KafkaJs): every_codec, eager_group, transactions;
}
