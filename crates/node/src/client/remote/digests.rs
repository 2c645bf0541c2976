//! Reads records for [`hawser_mirror::history`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use hawser_mirror::comparison::Excerpt;
use hawser_mirror::excerpts;
use hawser_mirror::history::{Digests, Wanted};
use hawser_mirror::survey::isolation_at;
use hawser_model::Offset;

use super::Remote;

/// Shared by the partitions of one call.
const READ_BYTES: usize = 32 << 20;
const MOST_RECORDS: usize = 200_000;

impl Remote {
    /// `None` for a partition that cannot be read now.
    pub fn digests(&mut self, wanted: &[Wanted]) -> Result<Vec<Option<Digests>>> {
        let found = self.read(wanted)?.into_iter().zip(wanted).map(|(found, it)| {
            let (from, excerpt) = found?;
            Digests::of((it.index, from), &excerpt, MOST_RECORDS / wanted.len())
        });
        Ok(found.collect())
    }

    /// Reads each partition once, and says from where: that is later than wanted if its log starts later.
    fn read(&mut self, wanted: &[Wanted]) -> Result<Vec<Option<(Offset, Excerpt)>>> {
        let names = BTreeSet::from_iter(wanted.iter().map(|it| &*it.topic));
        let catalog = self.catalog(Some(&Vec::from_iter(names)))?;
        let starts = self.starts(&catalog);
        let rows = Vec::from_iter(wanted.iter().map(|it| {
            let (topic, start) =
                (catalog.get(&it.topic)?, starts.get(&it.topic)?.get(&it.index.cast_signed())?);
            let (leader, epoch) = (*topic.leaders.get(it.index as usize)?)?;
            Some((leader, ((topic.id, it.index), epoch, it.from.max(*start))))
        }));
        let shares = wanted.len().max(1);
        let requests = BTreeMap::from_iter(self.addresses().keys().filter_map(|broker| {
            let led =
                rows.iter().flatten().filter(|(leader, _)| leader == broker).map(|(_, row)| *row);
            let request = excerpts::request(led, (READ_BYTES / shares) as u32)?;
            Some((*broker, request.with_isolation_level(isolation_at(self.cluster()))))
        }));
        let answers = self.call_each(&requests, Self::FETCH_VERSION).into_values();
        let mut found =
            BTreeMap::from_iter(answers.flat_map(|it| excerpts::of(it, self.cluster())));
        let mut take = |(_, (key, _, from))| Some((from, found.remove(&key)?));
        Ok(rows.into_iter().map(|it| it.and_then(&mut take)).collect())
    }
}
