//! A transaction that follows an abort at once is whole, whatever its producer's client id.

use anyhow::Result;
use hawser_clients::{Client, live_long, transact_across_moves, transact_with_aborts};

fn goes_on_after_aborts(client: Client) -> Result<()> {
    [None, Some("billing")].into_iter().try_for_each(|id| transact_with_aborts(client, id, 120))
}

macro_rules! each {
    ($check:ident; $($test:ident: $client:ident,)*) => {$(
        #[test]
        fn $test() -> Result<()> {
            $check(Client::$client)
        }
    )*};
}

each! {
    goes_on_after_aborts;
    java_goes_on_after_aborts: Java,
    confluent_kafka_goes_on_after_aborts: ConfluentKafka,
    franz_go_goes_on_after_aborts: FranzGo,
    sarama_goes_on_after_aborts: Sarama,
    kafka_python_goes_on_after_aborts: KafkaPython,
    kafkajs_goes_on_after_aborts: KafkaJs,
    aiokafka_goes_on_after_aborts: Aiokafka,
}

each! {
    transact_across_moves;
    java_goes_on_when_its_leaders_have_left_and_returned: Java,
    confluent_kafka_goes_on_when_its_leaders_have_left_and_returned: ConfluentKafka,
    franz_go_goes_on_when_its_leaders_have_left_and_returned: FranzGo,
    sarama_goes_on_when_its_leaders_have_left_and_returned: Sarama,
    kafka_python_goes_on_when_its_leaders_have_left_and_returned: KafkaPython,
    kafkajs_goes_on_when_its_leaders_have_left_and_returned: KafkaJs,
    aiokafka_goes_on_when_its_leaders_have_left_and_returned: Aiokafka,
}

each! {
    live_long;
    java_is_exact_through_a_long_life: Java,
    confluent_kafka_is_exact_through_a_long_life: ConfluentKafka,
    franz_go_is_exact_through_a_long_life: FranzGo,
    sarama_is_exact_through_a_long_life: Sarama,
    kafka_python_is_exact_through_a_long_life: KafkaPython,
    kafkajs_is_exact_through_a_long_life: KafkaJs,
    aiokafka_is_exact_through_a_long_life: Aiokafka,
}
