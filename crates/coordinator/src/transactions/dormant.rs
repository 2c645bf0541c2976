//! Transactional ids that have long been idle, in compressed pages. Flink leaves one behind at each checkpoint.
//!
//! # Invariant
//!
//! An id is either here or live, and loses nothing here that a new coordinator would know of it. Only memory
//! has this format. A page is opened only if its digests say that it may have what is sought.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Duration;

use hawser_format::FeatureLevel;
use hawser_model::{ProducerId, ProducerIdentity, Timestamp, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::Ended;

use super::state::{Outcomes, Phase, Retired, State};
use crate::memory_budget::{Account, MemoryBudget};
use crate::{Name, partition_for};

/// Counted before compression, and roughly.
const PAGE_BYTES: usize = 8 << 10;
const ROW_BYTES: usize = 96;
/// Far less than it takes, since neighbours list the same partitions, which compress only within a page.
const LISTED_PARTITION_BYTES: usize = 1;
/// What a page takes beside its rows and their digests.
const PAGE_OVERHEAD_BYTES: usize = 320;
const ACCOUNT_BYTES: usize = 64;

#[derive(Debug, Default)]
pub struct Dormant {
    /// By their first ids.
    pages: BTreeMap<Name, Page>,
    /// The same, by the last update of their oldest ids.
    by_age: BTreeSet<(Timestamp, Name)>,
    charged_bytes: usize,
}

#[derive(Debug)]
struct Page {
    rows: Box<[u8]>,
    id_digests: Box<[u16]>,
    producer_digests: Box<[u32]>,
    oldest: Timestamp,
    accounts: Box<[Account]>,
}

pub struct Row {
    pub id: Name,
    /// How many losses of the log came before its state.
    pub losses: u32,
    /// The instant since which it is dormant, or `None` if it has been since the load.
    pub since: Option<u64>,
    /// The connection that brought its last EndTxn.
    pub ender: Option<u64>,
    pub updated_at: Timestamp,
    producer: ProducerIdentity,
    former: Option<ProducerIdentity>,
    timeout: Duration,
    serial: TransactionSerial,
    outcomes: Outcomes,
    retired: Vec<Retired>,
    last: Option<Outcome>,
    last_repeatable_end: Option<Ended>,
    last_abort: Option<Ended>,
    owner: Option<Name>,
}

hawser_format::schema! {
    fixed Row {
        id: Name, updated_at: Timestamp, producer: ProducerIdentity, former: Option<ProducerIdentity>,
        losses: u32, since: Option<u64>, timeout: Duration, serial: TransactionSerial,
        outcomes: Outcomes, retired: Vec<Retired>, last: Option<Outcome>,
        last_repeatable_end: Option<Ended>, last_abort: Option<Ended>, owner: Option<Name>,
        ender: Option<u64>
    }
}

impl Row {
    /// The state must be idle.
    pub fn new(
        id: Name,
        state: State,
        losses: u32,
        since: Option<u64>,
        ender: Option<u64>,
    ) -> Self {
        let last = state.outcome();
        let State {
            producer,
            former,
            timeout,
            serial,
            outcomes,
            retired,
            updated_at,
            owner,
            last_repeatable_end,
            last_abort,
            earlier_truncations: _,
            earlier_gaps: _,
            phase: _,
            start_date: _,
        } = state;
        Self {
            id,
            losses,
            since,
            updated_at,
            producer,
            former,
            timeout,
            serial,
            outcomes,
            retired,
            last,
            last_repeatable_end,
            last_abort,
            ender,
            owner,
        }
    }

    pub fn into_state(self) -> State {
        State {
            producer: self.producer,
            former: self.former,
            timeout: self.timeout,
            serial: self.serial,
            outcomes: self.outcomes,
            retired: self.retired,
            updated_at: self.updated_at,
            owner: self.owner,
            last_repeatable_end: self.last_repeatable_end,
            last_abort: self.last_abort,
            earlier_truncations: BTreeMap::new(),
            earlier_gaps: BTreeMap::new(),
            phase: Phase::Idle { last: self.last },
            start_date: Timestamp::default(),
        }
    }

    fn producer_ids(&self) -> impl Iterator<Item = ProducerId> {
        self.retired.iter().map(|it| it.id).chain([self.producer.id])
    }

    fn bytes(&self) -> usize {
        let runs = self.retired.iter().map(|it| &it.outcomes).chain([&self.outcomes]);
        let runs: usize = runs.map(Outcomes::run_count).sum();
        ROW_BYTES + self.id.len() + runs * LISTED_PARTITION_BYTES
    }
}

impl Dormant {
    /// The rows must be in the order of their ids.
    pub fn insert(&mut self, budget: &mut MemoryBudget, mut rows: Vec<Row>) {
        while let Some(last) = rows.last() {
            let first_key = self.pages.keys().next();
            let key = self.page_for(&last.id).map(|it| it.0).or(first_key);
            let from = rows.partition_point(|it| key != first_key && Some(&it.id) < key);
            let mut joined = key.cloned().map(|it| self.open(budget, &it)).unwrap_or_default();
            joined.extend(rows.drain(from..));
            joined.sort_by(|one, other| one.id.cmp(&other.id));
            self.close(budget, joined);
        }
    }

    pub fn charged_bytes(&self) -> usize {
        self.charged_bytes
    }

    pub fn get(&self, id: &str) -> Option<Row> {
        self.page_that_may_have(id)?.1.rows().into_iter().find(|it| *it.id == *id)
    }

    pub fn remove(&mut self, budget: &mut MemoryBudget, id: &str) -> Option<Row> {
        let key = self.page_that_may_have(id)?.0.clone();
        self.remove_from(budget, &key, |it| *it.id == *id).pop()
    }

    pub fn oldest(&self) -> Option<Timestamp> {
        self.by_age.first().map(|it| it.0)
    }

    /// Removes rows from the page that has the oldest.
    pub fn remove_oldest(
        &mut self,
        budget: &mut MemoryBudget,
        is_due: impl Fn(Timestamp) -> bool,
    ) -> Option<Vec<Row>> {
        let key = self.by_age.first().filter(|it| is_due(it.0))?.1.clone();
        Some(self.remove_from(budget, &key, |it| is_due(it.updated_at)))
    }

    pub fn owners_of(&self, producers: &BTreeSet<ProducerId>) -> Vec<Name> {
        let digests = BTreeSet::from_iter(producers.iter().copied().map(producer_digest));
        let may_have = |page: &&Page| page.producer_digests.iter().any(|it| digests.contains(it));
        let rows = self.pages.values().filter(may_have).flat_map(Page::rows);
        let owners = rows.filter(|row| row.producer_ids().any(|it| producers.contains(&it)));
        owners.map(|it| it.id).collect()
    }

    /// In the order of their ids.
    pub fn rows_from(&self, first: Name) -> impl Iterator<Item = Row> {
        let from = self.page_for(&first).map_or(Unbounded, |it| Included(it.0.clone()));
        let rows = self.pages.range((from, Unbounded)).flat_map(|(_, page)| page.rows());
        rows.skip_while(move |it| it.id < first)
    }

    fn page_for(&self, id: &str) -> Option<(&Name, &Page)> {
        self.pages.range::<str, _>((Excluded(""), Included(id))).next_back()
    }

    fn page_that_may_have(&self, id: &str) -> Option<(&Name, &Page)> {
        self.page_for(id).filter(|(_, page)| page.id_digests.contains(&id_digest(id)))
    }

    fn remove_from(
        &mut self,
        budget: &mut MemoryBudget,
        key: &Name,
        is_wanted: impl FnMut(&mut Row) -> bool,
    ) -> Vec<Row> {
        let mut rows = self.open(budget, key);
        let removed = rows.extract_if(.., is_wanted).collect();
        self.close(budget, rows);
        removed
    }

    fn open(&mut self, budget: &mut MemoryBudget, key: &Name) -> Vec<Row> {
        let mut page = self.pages.remove(key).expect("the key is a page's");
        self.by_age.remove(&(page.oldest, key.clone()));
        let before = budget.used_bytes();
        page.accounts.iter_mut().for_each(|it| budget.recharge(it, None, 0));
        self.charged_bytes -= before - budget.used_bytes();
        page.rows()
    }

    fn close(&mut self, budget: &mut MemoryBudget, mut rows: Vec<Row>) {
        let plain_bytes: usize = rows.iter().map(Row::bytes).sum();
        if plain_bytes > PAGE_BYTES && rows.len() > 1 {
            self.close(budget, rows.split_off(rows.len() / 2));
            return self.close(budget, rows);
        }
        let Some(oldest) = rows.iter().map(|it| it.updated_at).min() else { return };
        let encoded = hawser_format::encode(&rows, FeatureLevel::NEWEST);
        let mut page = Page {
            rows: lz4_flex::block::compress_prepend_size(&encoded).as_slice().into(),
            id_digests: rows.iter().map(|it| id_digest(&it.id)).collect(),
            producer_digests: rows
                .iter()
                .flat_map(Row::producer_ids)
                .map(producer_digest)
                .collect(),
            oldest,
            accounts: Box::default(),
        };
        let (key, mut shares) = (rows[0].id.clone(), BTreeMap::<_, usize>::new());
        rows.iter().for_each(|it| *shares.entry(it.owner.as_ref()).or_default() += it.bytes());
        let digest_bytes = size_of_val(&*page.id_digests) + size_of_val(&*page.producer_digests);
        let bytes = PAGE_OVERHEAD_BYTES + key.len() + page.rows.len() + digest_bytes;
        let accounts = shares.into_iter().map(|(owner, share)| {
            let (mut account, bytes) =
                (Account::default(), ACCOUNT_BYTES + bytes * share / plain_bytes);
            budget.recharge(&mut account, owner, bytes);
            self.charged_bytes += bytes;
            account
        });
        page.accounts = accounts.collect();
        self.by_age.insert((oldest, key.clone()));
        self.pages.insert(key, page);
    }
}

impl Page {
    fn rows(&self) -> Vec<Row> {
        let encoded =
            lz4_flex::block::decompress_size_prepended(&self.rows).expect("it was compressed here");
        hawser_format::decode(&encoded).expect("it was encoded here")
    }
}

fn id_digest(id: &str) -> u16 {
    partition_for(id, u16::MAX.into()) as u16
}

fn producer_digest(id: ProducerId) -> u32 {
    id.get() as u32
}
