use super::ledger::PAGE_ENTRIES;
use super::*;

fn write(accounts: &Accounts, [user, client_id, topic]: [&str; 3], bytes_in: u64) {
    let tab = accounts.ledger.tab(0, user.into(), [10, 0, 0, 1].into());
    let topic = TopicRef::Name(topic.to_owned().into());
    tab.add(client_id, Some(&topic), Load { bytes_in, bytes_out: 0, requests: 1 });
}

fn end_period(accounts: &Accounts) {
    accounts.end_period_by(|topic| match topic {
        TopicRef::Name(name) => Some(name.to_string()),
        TopicRef::Id(_) => None,
    });
}

fn bytes(rows: &[UsageRow]) -> Vec<(&str, u64)> {
    rows.iter().map(|it| (it.name.as_deref().unwrap_or("?"), it.load.bytes_in)).collect()
}

#[test]
fn a_period_is_grouped_in_each_way_and_then_forgotten_but_for_its_totals() {
    let accounts = Accounts::default();
    write(&accounts, ["truck", "t1", "scans"], 10);
    write(&accounts, ["truck", "t2", "scans"], 30);
    write(&accounts, ["truck", "t1", "bills"], 25);
    end_period(&accounts);
    let usage = accounts.usage(None);
    assert_eq!(bytes(&usage.topics), [("scans", 40), ("bills", 25)]);
    assert_eq!(bytes(&usage.clients), [("t1", 35), ("t2", 30)]);
    assert_eq!(bytes(&merge(&[usage.clone(), usage]).users), [("truck", 130)]);
    assert_eq!(bytes(&accounts.usage(Some("scans")).clients), [("t2", 30), ("t1", 10)]);

    end_period(&accounts);
    assert_eq!(accounts.usage(None), Usage::default());
    assert_eq!(accounts.topic_totals()["scans"].bytes_in, 40);
}

#[test]
fn a_flood_of_names_takes_bounded_memory_and_every_byte_is_counted() {
    let (accounts, count) = (Accounts::default(), 5 * PAGE_ENTRIES as u64);
    (0..count).map(|it| it.to_string()).for_each(|it| write(&accounts, ["van", &it, &it], 1));
    end_period(&accounts);
    assert_eq!(accounts.period.lock().len(), 2 * PAGE_ENTRIES + 1);
    assert_eq!(accounts.topic_totals().len(), MOST_TOPICS + 1);
    assert_eq!(bytes(&accounts.usage(None).users), [("?", count * 3 / 5), ("van", count * 2 / 5)]);
}

#[test]
fn a_client_that_only_asks_often_is_listed_among_many_that_write() {
    let accounts = Accounts::default();
    (0..1000).for_each(|it| write(&accounts, ["truck", &it.to_string(), "scans"], 100));
    (0..50).for_each(|_| write(&accounts, ["truck", "poller", "scans"], 0));
    end_period(&accounts);
    assert_eq!(bytes(&accounts.usage(None).clients).last(), Some(&("poller", 0)));
}
