//! Moves expired producers to the archive on disk, and reads them back when they return.
//!
//! # Invariant
//!
//! Nothing is decided about a producer while a page that may bear on it is unread. What has been
//! read is only a cache: the producer state does not depend on it.
//!
//! Replicas archive at their own pace, so none has a copy of another's page. A leader that finds a
//! page missing hands the partition to a follower, and then takes that one's whole producer state.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_model::ProducerId;
use hawser_storage::{Change, Ticket};

use super::Log;
use crate::producer_state::{Archive, Producer, ProducerState};

/// When this many lookups are cached, or wait, they are all dropped. Their producers ask again.
const MOST_LOOKUPS: usize = 1 << 17;

/// What one page of the archive says about one producer.
#[derive(Clone, Copy, Debug)]
pub(super) enum Archived {
    State(Producer),
    /// Another id has the same hash.
    Absent,
    /// The page is corrupt, and no other replica can make up for it.
    Lost,
    Unread(u32),
}

/// What the index pages that have been read say about one producer. They are read newest first.
#[derive(Debug, Default)]
struct Listing {
    last_read: Option<u32>,
    /// The pages that may have the producer, newest first.
    pages: Vec<u32>,
    /// Whether an index page was lost, so that these are the same for any id.
    is_blind: bool,
}

/// A whole [family](ProducerId::family) is looked up at once. Only `read` has its members' ids too.
#[derive(Debug, Default)]
pub struct Lookups {
    read: BTreeMap<(u32, ProducerId), Archived>,
    listings: BTreeMap<ProducerId, Listing>,
    wanted: BTreeSet<(u32, ProducerId)>,
    /// Whether a page has been found missing or corrupt, since the archive was last replaced.
    pub(super) has_missing_page: bool,
    /// Whether a page is among the changes that have not been handed to the disk.
    pub(super) has_queued_page: bool,
    /// The last write with a page, until it is durable.
    pub(super) writing: Option<Ticket>,
}

impl Lookups {
    /// Forgets what was read, since the archive or its index has changed, or the cache is full.
    pub(super) fn clear(&mut self) {
        (self.read, self.listings, self.wanted) = Default::default();
    }
}

impl Log {
    pub(super) fn save_page(&mut self, number: u32, page: Bytes) {
        self.lookups.has_queued_page = true;
        self.changes.push(Change::SavePage { replica_id: self.replica_id, number, page });
    }

    /// A producer's archived states, newest first.
    pub(super) fn archived(&self, id: ProducerId) -> impl Iterator<Item = Archived> {
        let read = &self.lookups.read;
        let look_up =
            move |page| read.get(&(page, id)).or_else(|| read.get(&(page, id.family()))).copied();
        let all =
            self.pages_with(id).map(move |page| look_up(page).unwrap_or(Archived::Unread(page)));
        let all = all.chain(self.next_index_page(id).map(Archived::Unread));
        all.filter(|it| !matches!(it, Archived::Absent))
    }

    /// The family's members in the pages that have been read.
    pub(super) fn archived_members(&self, family: ProducerId) -> impl Iterator<Item = ProducerId> {
        self.pages_with(family).flat_map(move |page| {
            let from_there = self.lookups.read.range((page, family)..).map(|(key, _)| *key);
            let all = from_there.take_while(move |it| (it.0, it.1.family()) == (page, family));
            all.map(|(_, id)| id).filter(move |id| *id != family)
        })
    }

    /// The next page that must be read to know all that the archive has of this producer.
    pub fn unread_page(&self, id: ProducerId) -> Option<u32> {
        self.archived(id).find_map(|it| if let Archived::Unread(it) = it { Some(it) } else { None })
    }

    /// Whether the index has been lost that would tell this producer from a new one.
    pub fn is_index_lost(&self, id: ProducerId) -> bool {
        self.lookups.listings.get(&id.family()).is_some_and(|it| it.is_blind)
    }

    /// The pages that may have this producer, newest first, as far as the index has been read.
    fn pages_with(&self, id: ProducerId) -> impl Iterator<Item = u32> {
        let listed = self.lookups.listings.get(&id.family()).into_iter().flat_map(|it| &it.pages);
        self.producer_state.archive.candidates(id).chain(listed.copied())
    }

    fn next_index_page(&self, id: ProducerId) -> Option<u32> {
        let last_read = self.lookups.listings.get(&id.family()).and_then(|it| it.last_read);
        self.producer_state.archive.next_index_page(id, last_read.unwrap_or(u32::MAX))
    }

    /// Lets `archive` take producers out of the table, and forgets their listings, since every new
    /// producer has one. Those who stay keep theirs: a marker or a retry may be waiting for it.
    pub(super) fn archiving<T>(&mut self, archive: impl FnOnce(&mut ProducerState) -> T) -> T {
        let Self { producer_state, lookups: Lookups { listings, .. }, .. } = self;
        let is_in = |state: &ProducerState, id| {
            state.producers.get(id).is_some() || state.producers.members_of(id).next().is_some()
        };
        let present = Vec::from_iter(listings.extract_if(.., |&id, _| is_in(producer_state, id)));
        let pages = archive(producer_state);
        listings.extend(present.into_iter().filter(|it| is_in(producer_state, it.0)));
        pages
    }

    /// Asks for the producer to be looked up in this page.
    pub fn want_archived(&mut self, page: u32, id: ProducerId) {
        let Lookups { wanted, read, listings, .. } = &self.lookups;
        if wanted.len() + read.len() + listings.len() >= MOST_LOOKUPS {
            self.lookups.clear();
        }
        self.lookups.wanted.insert((page, id.family()));
    }

    pub fn wanted_page(&self) -> Option<u32> {
        self.lookups.wanted.first().map(|&(page, _)| page)
    }

    /// Whether the disk has every page that the archive lists.
    pub fn are_pages_durable(&self) -> bool {
        !self.lookups.has_queued_page && self.lookups.writing.is_none()
    }

    /// Whether this replica needs another's producer state in place of its own.
    pub fn has_missing_page(&self) -> bool {
        self.lookups.has_missing_page
    }

    /// If the disk has lost this page, notes that, drops the lookups that wait for it, and returns
    /// what must stand in for it.
    pub fn note_if_missing(&mut self, page: u32, body: &[u8]) -> Option<Bytes> {
        let given_up = Archive::given_up_page();
        if *body == given_up || self.producer_state.archive.is_page(page, body) {
            return None;
        }
        self.lookups.has_missing_page = true;
        self.lookups.wanted.retain(|(number, _)| *number != page);
        Some(given_up)
    }

    /// Answers all the lookups that wait for this page.
    pub fn take_page(&mut self, page: u32, body: &[u8]) {
        let waiting = (page, ProducerId::new(0))..(page + 1, ProducerId::new(0));
        let waiting: Vec<_> = self.lookups.wanted.extract_if(waiting, |_| true).collect();
        if waiting.is_empty() {
            return;
        }
        if let Some(pages_with) = self.producer_state.archive.open_index(page, body) {
            let is_lost = !self.producer_state.archive.is_page(page, body);
            for (_, id) in waiting {
                if self.next_index_page(id) != Some(page) {
                    continue;
                }
                let listing = self.lookups.listings.entry(id).or_default();
                let pages = pages_with(id);
                listing.last_read = Some(page);
                listing.is_blind |= is_lost;
                listing.pages.extend(&pages);
                // The search goes on by itself, so that it costs the producer few retries.
                let next = pages.first().copied().or_else(|| self.next_index_page(id));
                self.lookups.wanted.extend(next.map(|next| (next, id)));
            }
            return;
        }
        let producers = self.producer_state.archive.decode(page, body);
        let unlisted = if producers.is_some() { Archived::Absent } else { Archived::Lost };
        self.lookups.read.extend(waiting.into_iter().map(|key| (key, unlisted)));
        for producer in producers.into_iter().flatten() {
            if self.lookups.read.contains_key(&(page, producer.id.family())) {
                self.lookups.read.insert((page, producer.id), Archived::State(producer));
            }
        }
    }
}
