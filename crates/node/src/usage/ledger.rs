//! The counts of the period that is running, to which every connection adds.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;

use hawser_model::Map;
use hawser_protocol::kafka::{Request, RequestBody, Response, TopicRef};
use hawser_protocol::peer::status_query::Load;
use parking_lot::Mutex;

/// Connections are spread over these, so that network threads seldom meet at a lock.
const PAGES: usize = 16;
/// A page with this many entries names no further client, and with twice as many no further user or topic.
pub const PAGE_ENTRIES: usize = 4096;
const MOST_NAME_BYTES: usize = 255;

#[derive(Default)]
pub struct Ledger {
    pages: [Mutex<Page>; PAGES],
    hasher: RandomState,
}

/// Keyed by a hash of the party and the topic, so that adding to an entry copies no name.
type Page = Map<u64, Entry>;
type Entry = (Party, Option<TopicRef>, Load);

#[derive(Default)]
pub struct Party {
    pub user: Option<Arc<str>>,
    pub client_id: Option<String>,
    pub address: Option<IpAddr>,
}

/// One connection's way into the ledger.
pub struct Tab<'a> {
    page: &'a Mutex<Page>,
    hasher: &'a RandomState,
    user: Arc<str>,
    address: IpAddr,
    /// A hash of those two.
    party_key: u64,
    /// That of the latest Fetch, to which its response is charged.
    client_id: Mutex<String>,
}

impl Ledger {
    pub fn tab(&self, connection: u64, user: Arc<str>, address: IpAddr) -> Tab<'_> {
        let page = &self.pages[connection as usize % PAGES];
        let party_key = self.hasher.hash_one((&user, address));
        Tab { page, hasher: &self.hasher, user, address, party_key, client_id: Mutex::default() }
    }

    pub(super) fn take(&self) -> impl Iterator<Item = Entry> {
        self.pages.iter().flat_map(|page| std::mem::take(&mut *page.lock()).into_values())
    }
}

impl Tab<'_> {
    /// A Produce counts as a request to the first of its topics.
    pub fn charge_request(&self, request: &Request) {
        let client_id = cut(request.header.client_id.as_deref().unwrap_or_default());
        if let RequestBody::Fetch(_) | RequestBody::ShareFetch(_) = request.body {
            client_id.clone_into(&mut self.client_id.lock());
        }
        let mut requests = 1;
        if let RequestBody::Produce(write) = &request.body {
            for run in write.partitions.chunk_by(|a, b| a.topic == b.topic) {
                let bytes_in = run.iter().flat_map(|it| &it.batch).map(|it| it.size() as u64).sum();
                let load = Load { bytes_in, bytes_out: 0, requests: std::mem::take(&mut requests) };
                self.add(client_id, Some(&run[0].topic), load);
            }
        }
        if requests > 0 {
            self.add(client_id, None, Load { requests, ..Load::default() });
        }
    }

    pub fn charge_answer(&self, response: &Response) {
        match response {
            Response::Fetch(it) => self.charge_rows(&it.partitions, |it| &it.topic, |it| it.size()),
            Response::ShareFetch(it) => {
                self.charge_rows(&it.partitions, |it| &it.topic, |it| it.size())
            }
            _ => {}
        }
    }

    fn charge_rows<R>(
        &self,
        rows: &[R],
        topic: impl Fn(&R) -> &TopicRef,
        size: impl Fn(&R) -> usize,
    ) {
        for run in rows.chunk_by(|a, b| topic(a) == topic(b)) {
            let bytes_out = run.iter().map(|it| size(it) as u64).sum();
            if bytes_out > 0 {
                let load = Load { bytes_out, ..Load::default() };
                self.add(&self.client_id.lock(), Some(topic(&run[0])), load);
            }
        }
    }

    pub(super) fn add(&self, client_id: &str, topic: Option<&TopicRef>, load: Load) {
        let (user, client) = (Some(&self.user), Some((client_id, self.address)));
        let ever_vaguer = [
            (PAGE_ENTRIES, (user, client, topic)),
            (2 * PAGE_ENTRIES, (user, None, topic)),
            (usize::MAX, (None, None, None)),
        ];
        for (room, (user, client, topic)) in ever_vaguer {
            let key = match client {
                Some(_) => self.hasher.hash_one((self.party_key, client_id, topic)),
                None => self.hasher.hash_one((user, topic)),
            };
            let mut page = self.page.lock();
            if let Some((.., total)) = page.get_mut(&key) {
                *total += load;
                return;
            }
            if page.len() < room {
                let (client_id, address) = client.map(|(id, at)| (id.to_owned(), at)).unzip();
                let party = Party { user: user.cloned(), client_id, address };
                page.insert(key, (party, topic.map(detach), load));
                return;
            }
        }
    }
}

fn cut(name: &str) -> &str {
    &name[..name.floor_char_boundary(MOST_NAME_BYTES)]
}

/// A name as it was decoded would keep its whole request in memory.
fn detach(topic: &TopicRef) -> TopicRef {
    match topic {
        TopicRef::Name(name) => TopicRef::Name(cut(name).to_owned().into()),
        TopicRef::Id(id) => TopicRef::Id(*id),
    }
}
