//! The right that each HTTP route needs.
//!
//! # Invariant
//!
//! A route that is not listed here is only for super users, and fails a test.

use hawser_access::Operation::{self, Alter, Describe};
use hawser_protocol::peer::admin::Request;

use crate::api::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Not even a login.
    Nothing,
    /// It depends on the request's body, so the broker checks it.
    AsInKafka,
    OnCluster(Operation),
    /// With the reason that others are given.
    SuperUser(&'static str),
}

/// `route` is `None` for a path that leads nowhere, which is no stranger's business either.
pub fn of(route: Option<&str>) -> Need {
    let Some(route) = route else { return Need::OnCluster(Describe) };
    stated(bare(route)).unwrap_or(Need::SuperUser("only a super user may ask for that"))
}

pub fn opens_a_disk(route: Option<&str>) -> bool {
    route.map(bare) == Some(DISKS)
}

fn bare(route: &str) -> &str {
    route.strip_suffix(&meant_for("", "{boot}")).unwrap_or(route)
}

/// Whether a stranger may ask this only of a node that knows its cluster to be open still. The rest is what
/// an operator needs to watch and recover an open cluster.
pub fn lease(route: Option<&str>, body: &[u8]) -> bool {
    match of(route) {
        Need::AsInKafka => serde_json::from_slice(body).is_ok_and(|it: Request| {
            !it.is_harmless_to_repeat() && !matches!(it, Request::Operate { .. })
        }),
        Need::SuperUser(_) => true,
        Need::OnCluster(_) | Need::Nothing => matches!(route, Some(RECORDS | RECORD)),
    }
}

fn stated(route: &str) -> Option<Need> {
    Some(match route {
        HEALTH | READY => Need::Nothing,
        ADMIN => Need::AsInKafka,
        "/" | "/console/{*file}" | METRICS | CLUSTER | GROUPS | TOPIC | TOPIC_SEARCH
        | PARTITIONS | USAGE | TOPIC_USAGE | MIRROR_LAGS | WRITES | BROKER_HISTORY
        | CHECKED_OBJECTS => Need::OnCluster(Describe),
        // Their handlers also take Kafka's right on each topic or group that they would show.
        CONFIGS
        | RECORDS
        | RECORD
        | MEMBERS
        | GROUP_LAG
        | TRANSACTIONS
        | MIRRORS
        | MIRROR_SOURCE
        | MIRROR_SOURCE_IN_FULL => Need::OnCluster(Describe),
        DISKS | LATER_UPLOADS | MIRROR_COMPARISON | MIRROR_CUTS | MIRROR_ENDINGS | FAULT
        | POWER_CUT => Need::OnCluster(Alter),
        NEW_MIRROR => Need::SuperUser("only a super user may create a mirror"),
        MIRROR_DIGESTS => {
            Need::SuperUser("only a super user may make a broker read another cluster")
        }
        STORE_CLAIM => Need::SuperUser("only a super user may claim the object store"),
        // The store may hold other clusters' topics, which no ACL covers.
        STORED_TOPICS | STORED_HISTORIES | RESTORES | RESTORE_DOUBTS | RESTORE_LOSS => {
            Need::SuperUser("only a super user may restore topics")
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    /// Each path that the source declares as a constant, or gives to a router as a literal.
    fn paths_in(source: &Path) -> Vec<String> {
        if source.is_dir() {
            return source
                .read_dir()
                .unwrap()
                .flat_map(|it| paths_in(&it.unwrap().path()))
                .collect();
        }
        let mut text = std::fs::read_to_string(source).unwrap();
        text.truncate(text.find("#[cfg(test)]\nmod tests {").unwrap_or(text.len()));
        let concerns_routes = source.ends_with("api.rs") || text.contains("axum::routing");
        text.retain(|it| concerns_routes && !source.ends_with("needs.rs") && !it.is_whitespace());
        let starts = [":&str=\"/", ".route(\"/", "meant_for(\"/"].into_iter();
        let rests = starts.flat_map(|start| text.split(start).skip(1));
        rests.map(|rest| format!("/{}", rest.split('"').next().unwrap())).collect()
    }

    #[test]
    fn each_route_states_the_right_that_it_needs() {
        let mut paths = paths_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
        assert!([RECORDS, "/"].iter().all(|it| paths.iter().any(|found| found == it)), "{paths:?}");
        paths.retain(|it| stated(it).is_none());
        assert!(paths.is_empty(), "add {paths:?} to `stated`");
    }
}
