//! Enforces client quotas.
//!
//! # Invariant
//!
//! A request that exceeds a quota is served, and its response carries the throttle time. Whether or
//! not the client honours that, its connection is muted: the next request of that kind stays in the
//! socket until the time has passed, so a throttled client holds none of the memory that others
//! need. While no quota is set, none of this code runs for a request that is served.
//!
//! A share consumer's acknowledgements are never held up. It is heard at once, and gets no records until its time has
//! passed.

mod locks;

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

use self::locks::Locks;
use super::token_buckets::TokenBuckets;

/// A client that has been quiet may use this much time's worth of its quota at once.
const BURST: Duration = Duration::from_secs(1);
/// A new connection waits out its token bucket's debt, so that reconnecting gains little. But it
/// has not been told a throttle time, so it must be served well before its request times out.
const LONGEST_FIRST_WAIT: Duration = Duration::from_secs(5);
/// A client that honours a throttle time puts its acknowledgements off by as much.
const LONGEST_SHARE_THROTTLE: Duration = Duration::from_millis(100);

/// The quotas and token buckets that all connections share.
pub struct Limiter {
    is_on: AtomicBool,
    quotas: watch::Sender<Quotas>,
    token_buckets: Mutex<TokenBuckets<BucketKey>>,
    hasher: RandomState,
}

/// A hash of who shares a token bucket, the kind of quota and its rate. So a client cannot fill
/// memory with long names, and a quota that is changed starts without debt.
type BucketKey = u64;

/// Charges one connection's traffic to the quotas that apply to it.
pub struct Meter<'a> {
    limiter: &'a Limiter,
    user: Arc<str>,
    state: Mutex<Option<Box<MeterState>>>,
}

struct MeterState {
    quotas: watch::Receiver<Quotas>,
    client_id: Vec<u8>,
    /// In the order of [`QuotaKind::ALL`].
    applied_quotas: [Option<AppliedQuota>; 3],
    locks: Locks,
}

/// One quota as it applies to one connection.
#[derive(Clone, Copy)]
struct AppliedQuota {
    bucket: BucketKey,
    per_second: NonZeroU64,
    muted_until: Instant,
}

impl Default for Limiter {
    fn default() -> Self {
        let (is_on, quotas, hasher) = Default::default();
        Self { is_on, quotas, hasher, token_buckets: Mutex::new(TokenBuckets::new(BURST)) }
    }
}

impl Limiter {
    pub fn set(&self, quotas: Quotas) {
        self.is_on.store(!quotas.is_empty(), Ordering::Relaxed);
        self.quotas.send_replace(quotas);
    }

    pub fn is_on(&self) -> bool {
        self.is_on.load(Ordering::Relaxed)
    }

    pub fn meter(&self, user: Arc<str>) -> Meter<'_> {
        Meter { limiter: self, user, state: Mutex::new(None) }
    }

    fn look_up_quota(
        &self,
        quotas: &Quotas,
        user: &str,
        client: &str,
        measure: QuotaKind,
    ) -> Option<AppliedQuota> {
        let (entity, per_second) = quotas.in_force(user, client, measure)?;
        let names =
            (entity.user.as_ref().and(Some(user)), entity.client_id.as_ref().and(Some(client)));
        let (bucket, now) = (self.hasher.hash_one((names, measure, per_second)), Instant::now());
        let debt = self.token_buckets.lock().debt(&bucket, now);
        Some(AppliedQuota { bucket, per_second, muted_until: now + debt.min(LONGEST_FIRST_WAIT) })
    }
}

impl Meter<'_> {
    /// Whether any quota is set. While none is, the other methods need not be called.
    pub fn is_on(&self) -> bool {
        self.limiter.is_on()
    }

    /// `None` if this request may be read now. Otherwise, something to wait for before asking again.
    pub fn delay(
        &self,
        key: Option<ApiKey>,
        client_id: &[u8],
    ) -> Option<impl Future<Output = ()> + use<>> {
        let mut state = self.state.lock();
        let is_stale = |it: &MeterState| {
            it.client_id != client_id || it.quotas.has_changed().is_ok_and(|it| it)
        };
        if state.as_deref().is_none_or(is_stale) {
            *state = Some(self.look_up(client_id, state.as_deref()));
        }
        let MeterState { quotas, applied_quotas, locks, .. } = state.as_deref()?;
        let bytes = match key {
            Some(ApiKey::Produce) => applied_quotas[QuotaKind::ProducedBytes as usize],
            Some(ApiKey::Fetch) => applied_quotas[QuotaKind::FetchedBytes as usize],
            _ => None,
        };
        let ends =
            [bytes, applied_quotas[QuotaKind::Requests as usize].filter(|_| !locks.may_be_early())]
                .map(|applied_quota| Some(applied_quota?.muted_until));
        let until = ends.into_iter().flatten().max().filter(|until| *until > Instant::now())?;
        let mut quotas = quotas.clone();
        Some(async move {
            tokio::select! {
                () = sleep_until(until) => {}
                _ = quotas.changed() => {}
            }
        })
    }

    /// Returns whether it is a ShareFetch that must go without records.
    pub fn charge_request(&self, request: &mut Request, frame_bytes: usize) -> bool {
        let wait_for = |kind| {
            self.applied_quota(kind).map_or(Duration::ZERO, |it| it.muted_until - Instant::now())
        };
        let early_by = wait_for(QuotaKind::Requests);
        self.count_request(&request.body, !early_by.is_zero());
        let fetched = match &request.body {
            RequestBody::Produce(_) => self.spend(QuotaKind::ProducedBytes, frame_bytes).and(None),
            RequestBody::Fetch(_) => self.spend(QuotaKind::FetchedBytes, 0),
            // It keeps its place: others' later debts do not put it off further.
            RequestBody::ShareFetch(_) => self.applied_quota(QuotaKind::FetchedBytes),
            _ => None,
        };
        if let Some((max_bytes, quota)) = request.body.max_bytes_mut().zip(fetched) {
            // Fetch one second's worth at a time, so that a consumer is slowed down and not
            // stopped for long.
            *max_bytes = (*max_bytes).min(quota.per_second.get().try_into().unwrap_or(i32::MAX));
        }
        let RequestBody::ShareFetch(fetch) = &mut request.body else { return false };
        let wait = early_by.max(wait_for(QuotaKind::FetchedBytes));
        if !wait.is_zero() {
            let wait_ms = wait.as_micros().div_ceil(1000).try_into().unwrap_or(i32::MAX);
            (fetch.max_records, fetch.max_wait_ms) = (0, fetch.max_wait_ms.min(wait_ms));
        }
        !wait.is_zero()
    }

    /// A request that `is_early` counts too, but does not put its connection's turn off.
    fn count_request(&self, request: &RequestBody, is_early: bool) {
        let before = self.applied_quota(QuotaKind::Requests);
        self.spend(QuotaKind::Requests, 1);
        if let Some(state) = &mut *self.state.lock() {
            state.locks.note_request(request, is_early);
            if is_early {
                state.applied_quotas[QuotaKind::Requests as usize] = before;
            }
        }
    }

    /// For the batch of a Produce that was too large to keep.
    pub fn charge_discarded(&self, bytes: usize) {
        self.spend(QuotaKind::ProducedBytes, bytes);
    }

    pub fn charge_answer(&self, response: &mut Response) {
        let longest = match response {
            Response::ShareFetch(_) => LONGEST_SHARE_THROTTLE,
            _ => Duration::MAX,
        };
        let (applied_quota, throttle) = match response {
            Response::Produce(it) => {
                (self.applied_quota(QuotaKind::ProducedBytes), &mut it.throttle)
            }
            Response::Fetch(it) => {
                (self.spend(QuotaKind::FetchedBytes, it.record_bytes()), &mut it.throttle)
            }
            Response::ShareFetch(it) => {
                self.state.lock().iter_mut().for_each(|state| state.locks.note_answer(it));
                if let bytes @ 1.. = it.record_bytes() {
                    self.spend(QuotaKind::FetchedBytes, bytes);
                }
                (self.applied_quota(QuotaKind::FetchedBytes), &mut it.throttle)
            }
            _ => return,
        };
        let applied_quotas =
            [applied_quota, self.applied_quota(QuotaKind::Requests)].into_iter().flatten();
        *throttle = applied_quotas
            .map(|applied_quota| applied_quota.muted_until - Instant::now())
            .max()
            .unwrap_or_default()
            .min(longest);
    }

    fn look_up(&self, client_id: &[u8], before: Option<&MeterState>) -> Box<MeterState> {
        let mut quotas = self.limiter.quotas.subscribe();
        let (current, name) =
            (quotas.borrow_and_update().clone(), String::from_utf8_lossy(client_id));
        let applied_quotas = QuotaKind::ALL.map(|measure| {
            let new = self.limiter.look_up_quota(&current, &self.user, &name, measure)?;
            let old = before.and_then(|before| before.applied_quotas[measure as usize]);
            Some(old.filter(|old| old.bucket == new.bucket).unwrap_or(new))
        });
        let locks = before.map(|it| it.locks).unwrap_or_default();
        Box::new(MeterState { quotas, client_id: client_id.to_vec(), applied_quotas, locks })
    }

    fn applied_quota(&self, measure: QuotaKind) -> Option<AppliedQuota> {
        self.state.lock().as_ref()?.applied_quotas[measure as usize]
    }

    fn spend(&self, measure: QuotaKind, amount: usize) -> Option<AppliedQuota> {
        let mut state = self.state.lock();
        let applied_quota = state.as_mut()?.applied_quotas[measure as usize].as_mut()?;
        let (mut token_buckets, now) = (self.limiter.token_buckets.lock(), Instant::now());
        applied_quota.muted_until = now
            + token_buckets.spend(
                applied_quota.bucket,
                amount as u64,
                applied_quota.per_second,
                now,
            );
        Some(*applied_quota)
    }
}
