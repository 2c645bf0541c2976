//! Adds up rows of the same name, and keeps the busiest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_protocol::peer::status_query::{Load, Usage, UsageRow};

const MOST_BY_BYTES: usize = 200;
/// Of the others. A client can be a burden without moving a byte.
const MOST_BY_REQUESTS: usize = 100;

/// Those that move the most bytes come first.
pub fn rank(rows: impl IntoIterator<Item = UsageRow>) -> Vec<UsageRow> {
    let mut sums = BTreeMap::<_, Load>::new();
    for UsageRow { name, user, load } in rows {
        *sums.entry((name, user)).or_default() += load;
    }
    let rows = sums.into_iter().map(|((name, user), load)| UsageRow { name, user, load });
    let mut rows = Vec::from_iter(rows);
    let by_bytes =
        |it: &UsageRow| Reverse((it.load.bytes_in + it.load.bytes_out, it.load.requests));
    rows.sort_by_key(by_bytes);
    if let Some(others) = rows.get_mut(MOST_BY_BYTES..) {
        others.sort_by_key(|it| Reverse(it.load.requests));
    }
    rows.truncate(MOST_BY_BYTES + MOST_BY_REQUESTS);
    rows.sort_by_key(by_bytes);
    rows
}

/// The usage of several brokers together.
pub fn merge(brokers: &[Usage]) -> Usage {
    let all = |list: fn(&Usage) -> &Vec<UsageRow>| rank(brokers.iter().flat_map(list).cloned());
    Usage {
        topics: all(|it| &it.topics),
        users: all(|it| &it.users),
        clients: all(|it| &it.clients),
        addresses: all(|it| &it.addresses),
    }
}
