//! What the dead letters of all queues share: memory, and their clients' quotas.
//!
//! Letters are held to the `producer_byte_rate` of the member that joined their queue last, in an allowance apart from
//! that client's own writes. If no member has joined under this leader, the default quota applies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::QuotaKind;
use hawser_model::{Instant, TopicId};

use crate::requests::shares::call::Client;
use crate::requests::shares::pool::Pool;
use crate::view::View;

/// A client that has been quiet may use this much time's worth of its quota at once.
const BURST: Duration = Duration::from_secs(1);
const LONGEST_DEBT: Duration = Duration::from_secs(24 * 3600);

/// The user and the client id, as far as the quota goes by them, and its rate.
type Allowance = ([Option<Arc<str>>; 2], u64);

#[derive(Default)]
pub struct Office {
    /// By the letters' topic. This also bounds the number of chores.
    pub pool: Pool<TopicId, { 32 << 20 }>,
    /// When each allowance will be whole again.
    whole_at: BTreeMap<Allowance, Instant>,
    size_after_sweep: usize,
}

fn allowance_of(view: &View, client: Option<&Client>) -> Option<Allowance> {
    let (user, id) = client.map(|it| (it.user.clone(), it.id.clone())).unwrap_or_default();
    let (entity, rate) = view.cluster.quotas().in_force(&user, &id, QuotaKind::ProducedBytes)?;
    Some((
        [entity.user.as_ref().and(Some(user)), entity.client_id.as_ref().and(Some(id))],
        rate.get(),
    ))
}

impl Office {
    pub fn is_in_debt(&self, view: &View, client: Option<&Client>) -> bool {
        let whole_at = allowance_of(view, client).and_then(|it| self.whole_at.get(&it));
        whole_at.is_some_and(|it| *it > view.now() + BURST)
    }

    pub fn charge(&mut self, view: &View, client: Option<&Client>, bytes: usize) {
        let (Some(allowance), now) = (allowance_of(view, client), view.now()) else { return };
        if self.whole_at.len() > 2 * self.size_after_sweep {
            self.whole_at.retain(|_, it| *it > now);
            self.size_after_sweep = self.whole_at.len();
        }
        let cost = Duration::from_secs_f64(bytes as f64 / allowance.1 as f64);
        let whole_at = self.whole_at.entry(allowance).or_insert(now);
        *whole_at = (now.max(*whole_at) + cost).min(now + LONGEST_DEBT);
    }
}
