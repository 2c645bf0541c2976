//! How far behind a group is, partition by partition.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;

use crate::remote::{Brokers, Group, Member, Membership, Offsets, Position};
use crate::show;

#[derive(Serialize)]
pub struct Report {
    pub group: String,
    pub state: String,
    /// The sum over the partitions with a committed offset. `None` if the lag of any is unknown.
    pub lag: Option<i64>,
    pub members: Vec<Member>,
    partitions: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    topic: String,
    partition: i32,
    committed: Option<i64>,
    /// The high watermark. Unknown while the partition has no leader.
    end: Option<i64>,
    lag: Option<i64>,
    member: Option<String>,
}

impl Report {
    /// `None` if there is no such group.
    pub fn of(brokers: &mut Brokers, group: &Group) -> Result<Option<Self>> {
        let Some(Membership { state, members }) = group.membership(brokers)? else {
            return Ok(None);
        };
        // The committed offsets are read before the end offsets, so that no lag comes out negative.
        let mut committed = group.offsets(brokers)?;
        for topic in members.iter().flat_map(|member| member.partitions.keys()) {
            committed.entry(topic.clone()).or_default();
        }
        let mut partitions = Vec::new();
        for (topic, offsets) in &committed {
            let ends = brokers.locate_available(topic, Position::END).unwrap_or_default();
            partitions.extend(rows(topic, offsets, &ends, &members));
        }
        let lag = partitions.iter().filter(|row| row.committed.is_some()).map(|row| row.lag).sum();
        Ok(Some(Self { group: group.0.to_owned(), state, lag, members, partitions }))
    }

    pub fn describe(&self) -> String {
        let Self { group, state, lag, members, .. } = self;
        let lag = show_total(*lag);
        let readers: BTreeMap<_, _> =
            members.iter().map(|it| (&it.id, format!("{} at {}", it.client_id, it.host))).collect();
        let rows = self.partitions.iter().map(|row| {
            let [committed, end, lag] = [row.committed, row.end, row.lag].map(show::list);
            let reader = show::list(row.member.as_ref().map(|id| &readers[id]));
            [row.topic.clone(), row.partition.to_string(), committed, end, lag, reader]
        });
        let table =
            show::table(["TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "CONSUMER"], rows);
        format!(
            "{group}: {state}, {}, total lag {lag}\n\n{table}",
            show::count(members.len(), "member")
        )
    }
}

pub fn show_total(lag: Option<i64>) -> String {
    lag.map_or("unknown".to_owned(), |lag| lag.to_string())
}

fn rows(topic: &str, committed: &Offsets, ends: &Offsets, members: &[Member]) -> Vec<Row> {
    let assigned = members.iter().flat_map(|member| {
        member.partitions.get(topic).into_iter().flatten().map(|index| (*index, &member.id))
    });
    let assigned: BTreeMap<_, _> = assigned.collect();
    let partitions: BTreeSet<_> = committed.keys().chain(assigned.keys()).copied().collect();
    let rows = partitions.into_iter().map(|partition| {
        let (committed, end) = (committed.get(&partition).copied(), ends.get(&partition).copied());
        let lag = end.zip(committed).map(|(end, committed)| (end - committed).max(0));
        let member = assigned.get(&partition).copied().cloned();
        Row { topic: topic.to_owned(), partition, committed, end, lag, member }
    });
    rows.collect()
}
