//! Quotas as Strimzi's user operator sets them: it names all four of Kafka's, and removes the unused.

use anyhow::Result;
use hawser_clients::{Subject, name, retry};
use hawser_protocol::kafka::messages::alter_client_quotas_request::{
    EntityData, EntryData, OpData,
};
use hawser_protocol::kafka::messages::{AlterClientQuotasRequest, DescribeClientQuotasRequest};

const KINDS: [&str; 4] =
    ["producer_byte_rate", "consumer_byte_rate", "request_percentage", "controller_mutation_rate"];

#[test]
fn a_quota_of_a_kind_that_is_not_enforced_can_be_removed_but_not_set() -> Result<()> {
    let cluster = Subject::hawser(1)?;
    let admin = cluster.admin();
    let set_only = |wanted: &[&str]| {
        let op = |key| OpData::default().with_key(name(key)).with_remove(!wanted.contains(&key));
        let truck = EntityData::default().with_entity_type(name("user"));
        let entry = EntryData::default()
            .with_entity(vec![truck.with_entity_name(Some(name("truck")))])
            .with_ops(KINDS.map(|key| op(key).with_value(50.0)).into());
        let request = AlterClientQuotasRequest::default().with_entries(vec![entry]);
        let answer = admin.connect(1)?.call(1, &request)?.entries.remove(0);
        anyhow::Ok((answer.error_code != 0).then(|| answer.error_message.unwrap_or_default()))
    };
    let in_force = || {
        let found = retry(|| admin.connect(1)?.call(1, &DescribeClientQuotasRequest::default()))?;
        let values = found.entries.into_iter().flatten().flat_map(|it| it.values);
        anyhow::Ok(Vec::from_iter(values.map(|it| it.key.to_string())))
    };

    assert_eq!(set_only(&KINDS[..1])?, None);
    assert_eq!(in_force()?, KINDS[..1]);

    let refusal = set_only(&KINDS[1..3])?.expect("a quota that would be ignored was accepted");
    assert!(refusal.contains("request_percentage, so leave that out"), "{refusal}");
    assert_eq!(in_force()?, KINDS[..1]);

    assert_eq!(set_only(&[])?, None);
    assert!(in_force()?.is_empty());
    cluster.finish()
}
