//! Memory that tenants share, with no fixed part for any of them.
//!
//! # Invariant
//!
//! A tenant may take more only while it holds less than is free. So one alone gets half of the pool, and whatever the
//! others do, a newcomer finds room at once.

use std::collections::BTreeMap;

/// A tenant may hold this much of a pool that is overdrawn.
const LEAST_BYTES: usize = 4 << 20;

pub struct Pool<Tenant, const BYTES: usize> {
    taken_bytes: usize,
    by_tenant: BTreeMap<Tenant, usize>,
}

/// What one queue is charged, and to whom.
pub type Charge<Tenant> = Option<(Tenant, usize)>;

impl<Tenant, const BYTES: usize> Default for Pool<Tenant, BYTES> {
    fn default() -> Self {
        Self { taken_bytes: 0, by_tenant: BTreeMap::new() }
    }
}

impl<Tenant: Ord + Clone, const BYTES: usize> Pool<Tenant, BYTES> {
    pub fn held_by(&self, tenant: &Tenant) -> usize {
        self.by_tenant.get(tenant).copied().unwrap_or(0)
    }

    /// Whether a tenant that holds this much may take more.
    pub fn admits(&self, held_bytes: usize) -> bool {
        held_bytes < BYTES.saturating_sub(self.taken_bytes).max(LEAST_BYTES)
    }

    pub fn recharge(&mut self, charge: &mut Charge<Tenant>, now: Option<(&Tenant, usize)>) {
        let now = now.filter(|it| it.1 > 0);
        if charge.as_ref().map(|it| (&it.0, it.1)) == now {
            return;
        }
        if let Some((tenant, bytes)) = charge.take() {
            let rest = self.by_tenant.remove(&tenant).expect("it is charged") - bytes;
            self.by_tenant.extend((rest > 0).then_some((tenant, rest)));
            self.taken_bytes -= bytes;
        }
        if let Some((tenant, bytes)) = now {
            *self.by_tenant.entry(tenant.clone()).or_default() += bytes;
            self.taken_bytes += bytes;
            *charge = Some((tenant.clone(), bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn each_greedy_tenant_leaves_half_of_what_it_finds_and_gives_all_back() {
        let (mut pool, mut charges) = (Pool::<u8, { 256 * MIB }>::default(), Vec::new());
        for tenant in 0..8 {
            while pool.admits(pool.held_by(&tenant)) {
                charges.push(None);
                pool.recharge(charges.last_mut().unwrap(), Some((&tenant, MIB)));
            }
        }
        assert_eq!([0, 1, 2, 7].map(|it| pool.held_by(&it) / MIB), [128, 64, 32, 4]);
        charges.iter_mut().for_each(|it| pool.recharge(it, None));
        assert_eq!((pool.taken_bytes, pool.by_tenant.len()), (0, 0));
    }
}
