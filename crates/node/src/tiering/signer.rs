//! Keeps this broker's sign in its object store, for the [roll](super::roll).
//!
//! # Invariant
//!
//! A sign is renewed only in a store that has the broker's first. A broker whose disks are copies says so in each sign
//! until the other brokers show that its cluster is no copy, and removes no sign of the original's.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{NodeId, Nonce};
use hawser_storage::checksum::long_checksum;
use hawser_tiering::{Failure, Request, fork_mark};
use tokio::sync::watch;
use tokio::time::timeout;

use super::bucket::Bucket;
use super::receipts::{LastSign, Receipts, Standing};
use super::roll::{Roll, Sign, Signs, first_sign};
use crate::config::Config;

/// An image of a device that is older than this is known for one.
const RENEW_EVERY: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Signer {
    own: NodeId,
    boot: Nonce,
    url: String,
    disks: Vec<PathBuf>,
    bucket: Arc<Bucket>,
}

struct State {
    receipts: Receipts,
    /// What the disks had when this process started.
    before: LastSign,
    last: LastSign,
}

impl Signer {
    pub fn new(config: &Config, boot: Nonce, bucket: Arc<Bucket>) -> Self {
        let url = config.tiering.url.clone().unwrap_or_default();
        Self { own: config.id, boot, url, disks: config.disks.clone(), bucket }
    }

    /// See [`Sign::url`].
    pub fn url(&self) -> u64 {
        long_checksum(self.url.as_bytes())
    }

    pub async fn run(self, mut rolls: watch::Receiver<Option<Roll>>) {
        let (mut state, mut undecided_pause) = (None, FIRST_PAUSE);
        loop {
            let roll = rolls.borrow_and_update().clone();
            let mut pause = RENEW_EVERY;
            if let Some(roll) = roll {
                if state.is_none() {
                    state = self.begin(&roll).await;
                }
                let standing = match &mut state {
                    Some(state) => self.renew(&roll, state).await.ok(),
                    None => None,
                };
                pause = match standing {
                    Some(Standing::Heir) => RENEW_EVERY,
                    Some(_) => undecided_pause,
                    None => RETRY_AFTER,
                };
            }
            undecided_pause = match timeout(pause, rolls.changed()).await {
                Ok(Ok(())) => FIRST_PAUSE,
                Ok(Err(_)) => return,
                Err(_) => RENEW_EVERY.min(2 * pause),
            };
        }
    }

    /// Leaves the first sign if need be, and finds out how this broker stands.
    async fn begin(&self, roll: &Roll) -> Option<State> {
        let receipts = Receipts::new(self.disks.clone(), roll.cluster, &self.url);
        let remembered = receipts.read().await?;
        if !remembered.has_signed {
            self.put(first_sign(roll.cluster, self.own)).await.ok()?;
        }
        self.bucket.anchor.get_or_init(|| first_sign(roll.cluster, self.own));
        let signs = self.signs(roll).await.ok()?;
        let stored = self.of_originals(&signs).map(|it| it.serial).max().unwrap_or_default();
        let before = remembered.last.unwrap_or(LastSign { serial: stored, ..LastSign::default() });
        let standing = match before.standing {
            _ if stored > before.serial => Standing::Copy,
            _ if stored > 0 && remembered.is_blank => Standing::Blank,
            standing => standing,
        };
        let last = LastSign { boot: self.boot, standing, ..before };
        receipts.create(last).await;
        Some(State { receipts, before, last })
    }

    async fn renew(&self, roll: &Roll, state: &mut State) -> Result<Standing, Failure> {
        let (State { receipts, before, last }, signs) = (state, self.signs(roll).await?);
        let stored = self.of_originals(&signs).map(|it| it.serial).max().unwrap_or_default();
        // The process from whose disks an image was taken may have gone on.
        let has_rival = last.standing != Standing::Copy
            && self
                .of_originals(&signs)
                .any(|it| it.boot == before.boot && it.serial > before.serial);
        let has_answered = signs.renewed.iter().any(|it| it.boot == self.boot);
        match roll.is_owner(&signs) {
            _ if has_rival => last.standing = Standing::Copy,
            Ok(true) if has_answered && last.standing != Standing::Heir => {
                (last.standing, *before) = (Standing::Heir, LastSign::default());
            }
            Ok(false) if !signs.has(&fork_mark(roll.cluster)) => {
                self.put(fork_mark(roll.cluster)).await?;
            }
            _ => {}
        }
        let next = LastSign { serial: last.serial.max(stored).saturating_add(1), ..*last };
        if receipts.note(next).await {
            *last = next;
        }

        let LastSign { serial, boot, standing } = *last;
        let new = Sign {
            broker: self.own,
            serial,
            boot,
            roll: roll.checksum(),
            url: self.url(),
            standing,
        };
        self.put(new.key(roll.cluster)).await?;
        let old = signs.renewed.iter().filter(|it| it.broker == self.own && **it != new);
        let old = old.filter(|it| {
            standing == Standing::Heir || !it.standing.is_original() || it.boot == boot
        });
        let keys = Vec::from_iter(old.map(|it| it.key(roll.cluster)));
        if !keys.is_empty() {
            // The next renewal tries again.
            _ = self.bucket.call(Request::Delete { keys }).await;
        }
        Ok(standing)
    }

    async fn signs(&self, roll: &Roll) -> Result<Signs, Failure> {
        let signs = Some(roll.call(&self.bucket).await?);
        let signs = signs.filter(|it| it.has(&first_sign(roll.cluster, self.own)));
        signs.ok_or_else(|| Failure::Unavailable("it lacks this broker's first sign".into()))
    }

    /// What other processes have signed under this broker's id, unless they knew that they might be copies.
    fn of_originals<'a>(&'a self, signs: &'a Signs) -> impl Iterator<Item = &'a Sign> {
        let others = signs.renewed.iter().filter(|it| it.boot != self.boot);
        others.filter(|it| it.broker == self.own && it.standing.is_original())
    }

    async fn put(&self, key: String) -> Result<(), Failure> {
        Ok(self.bucket.call(Request::Put { key, parts: Vec::new() }).await.map(drop)?)
    }
}
