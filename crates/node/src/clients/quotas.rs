//! Holds clients to their quotas.
//!
//! # Invariant
//!
//! A request that overspends is served, and its answer says how long to wait. Whether or not the
//! client listens, its connection's next request of that kind stays in the socket until then, so a
//! muted client holds none of the memory that others need. While no quota is set, none of this
//! runs.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_model::metadata::{QuotaKind, Quotas};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody, Response};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::allowances::Allowances;

/// A client that has been quiet may spend this much time's worth at once.
const BURST: Duration = Duration::from_secs(1);
/// A new connection waits for its allowance's debt, so that reconnecting gains little. But it has
/// not been told to wait, so it must be served well before its request times out.
const LONGEST_FIRST_WAIT: Duration = Duration::from_secs(5);

/// What all connections share.
pub struct Limiter {
    is_on: AtomicBool,
    quotas: watch::Sender<Quotas>,
    allowances: Mutex<Allowances<AllowanceKey>>,
    hasher: RandomState,
}

/// A hash of who shares an allowance, of what, and at what rate. So a client cannot fill memory
/// with long names, and a quota that is changed starts without debt.
type AllowanceKey = u64;

/// One connection's standing.
pub struct Meter<'a> {
    limiter: &'a Limiter,
    user: Arc<str>,
    state: Mutex<Option<Box<ReplicaState>>>,
}

struct ReplicaState {
    quotas: watch::Receiver<Quotas>,
    client_id: Vec<u8>,
    /// In the order of [`QuotaKind::ALL`].
    tabs: [Option<Tab>; 3],
}

#[derive(Clone, Copy)]
struct Tab {
    allowance: AllowanceKey,
    per_second: NonZeroU64,
    muted_until: Instant,
}

impl Default for Limiter {
    fn default() -> Self {
        let (is_on, quotas, hasher) = Default::default();
        Self { is_on, quotas, hasher, allowances: Mutex::new(Allowances::new(BURST)) }
    }
}

impl Limiter {
    pub fn set(&self, quotas: Quotas) {
        self.is_on.store(!quotas.is_empty(), Ordering::Relaxed);
        self.quotas.send_replace(quotas);
    }

    pub fn meter(&self, user: Arc<str>) -> Meter<'_> {
        Meter { limiter: self, user, state: Mutex::new(None) }
    }

    fn open_tab(
        &self,
        quotas: &Quotas,
        user: &str,
        client: &str,
        measure: QuotaKind,
    ) -> Option<Tab> {
        let (entity, per_second) = quotas.in_force(user, client, measure)?;
        let names =
            (entity.user.as_ref().and(Some(user)), entity.client_id.as_ref().and(Some(client)));
        let (allowance, now) = (self.hasher.hash_one((names, measure, per_second)), Instant::now());
        let debt = self.allowances.lock().debt(&allowance, now);
        Some(Tab { allowance, per_second, muted_until: now + debt.min(LONGEST_FIRST_WAIT) })
    }
}

impl Meter<'_> {
    /// Until this is true, nothing else need be called.
    pub fn is_on(&self) -> bool {
        self.limiter.is_on.load(Ordering::Relaxed)
    }

    /// `None` if this request may be read now. Otherwise, something to wait for before asking again.
    pub fn delay(
        &self,
        key: Option<ApiKey>,
        client_id: &[u8],
    ) -> Option<impl Future<Output = ()> + use<>> {
        let mut state = self.state.lock();
        let is_stale = |it: &ReplicaState| {
            it.client_id != client_id || it.quotas.has_changed().is_ok_and(|it| it)
        };
        if state.as_deref().is_none_or(is_stale) {
            *state = Some(self.look_up(client_id, state.as_deref()));
        }
        let ReplicaState { quotas, tabs, .. } = state.as_deref()?;
        let bytes = match key {
            Some(ApiKey::Produce) => tabs[QuotaKind::ProducedBytes as usize],
            Some(ApiKey::Fetch) => tabs[QuotaKind::FetchedBytes as usize],
            _ => None,
        };
        let ends = [bytes, tabs[QuotaKind::Requests as usize]].map(|tab| Some(tab?.muted_until));
        let until = ends.into_iter().flatten().max().filter(|until| *until > Instant::now())?;
        let mut quotas = quotas.clone();
        Some(async move {
            tokio::select! {
                () = sleep_until(until) => {}
                _ = quotas.changed() => {}
            }
        })
    }

    pub fn charge_request(&self, request: &mut Request, frame_bytes: usize) {
        self.spend(QuotaKind::Requests, 1);
        match &mut request.body {
            RequestBody::Produce(_) => _ = self.spend(QuotaKind::ProducedBytes, frame_bytes),
            RequestBody::Fetch(fetch) => {
                // A second's worth at a time, so that a reader is slowed and not stopped.
                if let Some(Tab { per_second, .. }) = self.spend(QuotaKind::FetchedBytes, 0) {
                    fetch.max_bytes =
                        fetch.max_bytes.min(per_second.get().try_into().unwrap_or(i32::MAX));
                }
            }
            _ => {}
        }
    }

    pub fn charge_answer(&self, response: &mut Response) {
        let (tab, throttle) = match response {
            Response::Produce(it) => (self.tab(QuotaKind::ProducedBytes), &mut it.throttle),
            Response::Fetch(it) => {
                (self.spend(QuotaKind::FetchedBytes, it.record_bytes()), &mut it.throttle)
            }
            _ => return,
        };
        let tabs = [tab, self.tab(QuotaKind::Requests)].into_iter().flatten();
        *throttle = tabs.map(|tab| tab.muted_until - Instant::now()).max().unwrap_or_default();
    }

    fn look_up(&self, client_id: &[u8], before: Option<&ReplicaState>) -> Box<ReplicaState> {
        let mut quotas = self.limiter.quotas.subscribe();
        let (current, name) =
            (quotas.borrow_and_update().clone(), String::from_utf8_lossy(client_id));
        let tabs = QuotaKind::ALL.map(|measure| {
            let new = self.limiter.open_tab(&current, &self.user, &name, measure)?;
            let old = before.and_then(|before| before.tabs[measure as usize]);
            Some(old.filter(|old| old.allowance == new.allowance).unwrap_or(new))
        });
        Box::new(ReplicaState { quotas, client_id: client_id.to_vec(), tabs })
    }

    fn tab(&self, measure: QuotaKind) -> Option<Tab> {
        self.state.lock().as_ref()?.tabs[measure as usize]
    }

    fn spend(&self, measure: QuotaKind, amount: usize) -> Option<Tab> {
        let mut state = self.state.lock();
        let tab = state.as_mut()?.tabs[measure as usize].as_mut()?;
        let (mut allowances, now) = (self.limiter.allowances.lock(), Instant::now());
        tab.muted_until = now + allowances.spend(tab.allowance, amount as u64, tab.per_second, now);
        Some(*tab)
    }
}
