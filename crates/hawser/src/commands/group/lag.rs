//! How far behind a group is, partition by partition.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::Serialize;

use super::causes::Causes;
use crate::remote::{Brokers, Group, Member, Membership, Offsets, Position, Target};
use crate::show;

#[derive(Serialize)]
pub struct Report {
    pub group: String,
    pub state: String,
    /// Its rows then have its start as `committed`, and any one of their readers as `member`.
    is_share: bool,
    #[serde(flatten)]
    pub total: Total,
    pub members: Vec<Member>,
    partitions: Vec<Row>,
    #[serde(flatten)]
    causes: Causes,
}

/// The lag over the topics in which the group has an offset or an assignment.
#[derive(Clone, Copy, Serialize)]
pub struct Total {
    /// `None` if the lag of any is unknown.
    lag: Option<i64>,
    /// The sum over those whose lag is known, if that is not all.
    #[serde(skip_serializing_if = "Option::is_none")]
    least_lag: Option<i64>,
}

impl fmt::Display for Total {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.lag, self.least_lag) {
            (Some(lag), _) => write!(f, "{lag}"),
            (None, Some(least @ 1..)) => write!(f, "unknown, at least {least}"),
            (None, _) => f.write_str("unknown"),
        }
    }
}

#[derive(Serialize)]
struct Row {
    topic: String,
    partition: i32,
    committed: Option<i64>,
    /// The high watermark. Unknown while the partition has no leader.
    end: Option<i64>,
    /// Without a commit it is known only if the partition is empty.
    lag: Option<i64>,
    /// How long ago the first unread record was appended.
    lag_ms: Option<u64>,
    /// How many records the members of a share group hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    in_flight: Option<u64>,
    member: Option<String>,
}

impl Report {
    /// `None` if there is no such group.
    pub fn of(brokers: &mut Brokers, group: &Group) -> Result<Option<Self>> {
        let Some(Membership { state, members, is_share }) = group.membership(brokers)? else {
            return Ok(None);
        };
        // The committed offsets are read before the end offsets, so that no lag comes out negative.
        let (mut committed, share_lags) = match is_share {
            true => group.share_offsets(brokers).map(|it| (it.starts, it.lags))?,
            false => (group.offsets(brokers)?, BTreeMap::new()),
        };
        for topic in members.iter().flat_map(|member| member.partitions.keys()) {
            committed.entry(topic.clone()).or_default();
        }
        let mut partitions = Vec::new();
        for (topic, offsets) in &committed {
            partitions.extend(rows(brokers, topic, offsets, &members));
        }
        // A share group may have finished records after its start.
        for row in partitions.iter_mut().filter(|row| is_share && row.committed.is_some()) {
            row.lag = share_lags.get(&row.topic).and_then(|it| it.get(&row.partition)).copied();
        }
        let lag = partitions.iter().map(|row| row.lag).sum::<Option<i64>>();
        let least_lag = lag.is_none().then(|| partitions.iter().filter_map(|row| row.lag).sum());
        let (group, total) = (group.0.to_owned(), Total { lag, least_lag });
        Ok(Some(Self {
            group,
            state,
            is_share,
            total,
            members,
            partitions,
            causes: Causes::default(),
        }))
    }

    /// Adds what Kafka's protocol does not tell. Without the right to it, the rest still stands.
    pub fn explain(&mut self, target: &Target, brokers: &mut Brokers) {
        let details = Group(&self.group).details(target, brokers);
        let known = details.iter().flat_map(|it| &it.partitions);
        let known = BTreeMap::from_iter(known.map(|it| ((&it.topic, it.partition as i32), it)));
        for row in &mut self.partitions {
            let known = known.get(&(&row.topic, row.partition));
            row.lag_ms = if row.lag == Some(0) { Some(0) } else { known.and_then(|it| it.lag_ms) };
            row.in_flight = known.and_then(|it| it.in_flight);
        }
        self.causes = Causes::of(target, details);
    }

    pub fn describe(&self) -> String {
        let Self { group, state, total, members, .. } = self;
        let (kind, table) =
            if self.is_share { ("share group, ", self.share_table()) } else { ("", self.table()) };
        let (members, causes) = (show::count(members.len(), "member"), self.causes.describe());
        format!("{group}: {kind}{state}, {members}, total lag {total}\n{causes}\n{table}")
    }

    fn table(&self) -> String {
        let readers =
            self.members.iter().map(|it| (&it.id, format!("{} at {}", it.client_id, it.host)));
        let readers = BTreeMap::from_iter(readers);
        let rows = self.partitions.iter().map(|row| {
            let [topic, partition, committed, end, lag, time] = row.cells();
            let reader = show::list(row.member.as_ref().map(|id| &readers[id]));
            [topic, partition, committed, end, lag, time, reader]
        });
        show::table(
            ["TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "OLDEST UNREAD", "CONSUMER"],
            rows,
        )
    }

    fn share_table(&self) -> String {
        let mut readers = BTreeMap::<_, usize>::new();
        for (topic, indexes) in self.members.iter().flat_map(|it| &it.partitions) {
            indexes.iter().for_each(|&index| *readers.entry((topic, index)).or_default() += 1);
        }
        let rows = self.partitions.iter().map(|row| {
            let [topic, partition, start, end, lag, time] = row.cells();
            let members = readers.get(&(&row.topic, row.partition)).unwrap_or(&0).to_string();
            [topic, partition, start, end, lag, time, show::list(row.in_flight), members]
        });
        let headings = [
            "TOPIC",
            "PARTITION",
            "START",
            "END",
            "LAG",
            "OLDEST UNFINISHED",
            "IN FLIGHT",
            "MEMBERS",
        ];
        show::table(headings, rows)
    }
}

impl Row {
    fn cells(&self) -> [String; 6] {
        let [committed, end, lag] = [self.committed, self.end, self.lag].map(show::list);
        let time = show::list(self.lag_ms.map(show::milliseconds));
        [self.topic.clone(), self.partition.to_string(), committed, end, lag, time]
    }
}

fn rows(brokers: &mut Brokers, topic: &str, committed: &Offsets, members: &[Member]) -> Vec<Row> {
    let assigned = members.iter().flat_map(|member| {
        member.partitions.get(topic).into_iter().flatten().map(|index| (*index, &member.id))
    });
    let assigned: BTreeMap<_, _> = assigned.collect();
    // Without an assignment, nothing says which partitions the group means to read.
    let existing = assigned.is_empty().then(|| brokers.choose(topic, &[]).ok()).flatten();
    let existing = existing.unwrap_or_default();
    let partitions = BTreeSet::from_iter(committed.keys().chain(assigned.keys()).chain(&existing));
    let mut locate = |position| brokers.locate_available(topic, position).unwrap_or_default();
    let lacks_commits = partitions.len() > committed.len();
    let starts = if lacks_commits { locate(Position::START) } else { Offsets::default() };
    let ends = locate(Position::END);
    let rows = partitions.into_iter().map(|&partition| {
        let [committed, start, end] =
            [committed, &starts, &ends].map(|offsets| offsets.get(&partition).copied());
        let next = committed.or(start.filter(|_| start == end));
        let lag = end.zip(next).map(|(end, next)| (end - next).max(0));
        let member = assigned.get(&partition).copied().cloned();
        Row {
            topic: topic.to_owned(),
            partition,
            committed,
            end,
            lag,
            lag_ms: None,
            in_flight: None,
            member,
        }
    });
    rows.collect()
}
