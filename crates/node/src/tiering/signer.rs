//! Keeps this broker's sign in its object store, for the [roll](super::roll).
//!
//! # Invariant
//!
//! A sign is renewed only in a store that has the broker's first. A broker whose disks are copies says so in each sign
//! until the other brokers show that its cluster is no copy, and removes no sign of the original's.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hawser_model::{NodeId, Nonce};
use hawser_storage::checksum::long_checksum;
use hawser_tiering::{Failure, Request, fork_mark};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};

use super::bucket::Bucket;
use super::receipts::{LastSign, Receipts, Remembered, Standing};
use super::roll::{Roll, Sign, Signs, first_sign};
use crate::config::Config;

const RENEW_EVERY: Duration = Duration::from_secs(10);
/// If the disks are images of those of a running process, that has renewed its sign within this time.
const WATCH_FOR_ORIGINAL: Duration = Duration::from_secs(15);
/// An earlier release made a disk's receipt right after the first sign. The two ages may differ by this much, and by
/// one part in the next for the drift of clocks.
const BIRTH_SLACK: Duration = Duration::from_secs(3);
const DRIFT_PARTS: u32 = 100;
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// An operator's word that no other cluster with this one's id uses the store. It is answered once a sign says so.
pub type Claim = oneshot::Sender<Result<(), Failure>>;

pub struct Signer {
    own: NodeId,
    boot: Nonce,
    url: String,
    host: String,
    disks: Vec<PathBuf>,
    bucket: Arc<Bucket>,
    /// Unset until this process has looked for the signs of an earlier one.
    pub begun: Arc<OnceLock<Begun>>,
    /// Whether its latest renewal has succeeded, and as an heir.
    pub is_heir: Arc<AtomicBool>,
}

#[derive(Clone, Copy)]
pub struct Begun {
    /// From when this process may delete.
    pub deletes_from: Instant,
    /// See [`LastSign::line`].
    pub line: Nonce,
}

struct State {
    receipts: Receipts,
    /// The process that had the disks before, and the highest serial that they or the store had when this one started.
    before: (Nonce, u64),
    last: LastSign,
    /// The serial of the newest sign that another process has left as this broker since, and when that was first seen.
    double: Option<(u64, Instant)>,
}

impl Signer {
    pub fn new(config: &Config, boot: Nonce, bucket: Arc<Bucket>) -> Self {
        let url = config.tiering.url.clone().unwrap_or_default();
        let (host, disks) = (config.advertised_peer().host.clone(), config.disks.clone());
        Self {
            own: config.id,
            boot,
            url,
            host,
            disks,
            bucket,
            begun: Arc::default(),
            is_heir: Arc::default(),
        }
    }

    /// See [`Sign::url`].
    pub fn url(&self) -> u64 {
        long_checksum(self.url.as_bytes())
    }

    pub async fn run(
        self,
        mut rolls: watch::Receiver<Option<Roll>>,
        mut claims: mpsc::Receiver<Claim>,
    ) {
        let (mut state, mut undecided_pause, mut claim) = (None, FIRST_PAUSE, None::<Claim>);
        loop {
            let roll = rolls.borrow_and_update().clone();
            let mut pause = RENEW_EVERY;
            if let Some(roll) = roll {
                if state.is_none() {
                    state = self.begin(&roll).await;
                }
                if let Some(state) = &mut state
                    && let Some(claim) = claim.take()
                {
                    _ = claim.send(self.claim(&roll, state).await);
                }
                let standing = match &mut state {
                    Some(state) => self.renew(&roll, state).await.ok(),
                    None => None,
                };
                self.is_heir.store(standing == Some(Standing::Heir), Ordering::Relaxed);
                pause = match standing {
                    Some(Standing::Heir) => RENEW_EVERY,
                    Some(_) => undecided_pause,
                    None => RETRY_AFTER,
                };
            }
            // One that could not be carried out is dropped, which fails it.
            (claim, undecided_pause) = tokio::select! {
                Some(claim) = claims.recv() => (Some(claim), FIRST_PAUSE),
                outcome = timeout(pause, rolls.changed()) => match outcome {
                    Ok(Ok(())) => (None, FIRST_PAUSE),
                    Ok(Err(_)) => return,
                    Err(_) => (None, RENEW_EVERY.min(2 * pause)),
                },
            };
        }
    }

    /// Leaves the first sign if need be, and finds out how this broker stands.
    async fn begin(&self, roll: &Roll) -> Option<State> {
        let receipts = Receipts::new(&self.disks, self.host.clone(), roll.cluster, &self.url);
        let Remembered { has_signed, last, is_blank, has_rebooted, line, born } =
            receipts.read().await?;
        let (first, signs) = (first_sign(roll.cluster, self.own), roll.call(&self.bucket).await);
        if has_signed {
            self.bucket.anchor.get_or_init(|| first.clone());
        }
        let signs = signs.ok().filter(|it| !has_signed || it.has(&first))?;
        let newest = self.of_originals(&signs).max_by_key(|it| it.serial);
        let (was_here, stored) = (signs.has(&first), newest.map_or(0, |it| it.serial));
        let before = last.unwrap_or(LastSign { serial: stored, ..LastSign::default() });
        let mut standing = match born.filter(|_| before.serial == 0) {
            _ if is_blank && (was_here || self.is_settled(roll, &signs).await?) => Standing::Blank,
            Some(born) if was_here => {
                let signed = self.bucket.age_of(&first).await.ok()?;
                let age = born.elapsed().unwrap_or_default() + BIRTH_SLACK + signed / DRIFT_PARTS;
                if age < signed { Standing::Copy } else { Standing::Heir }
            }
            Some(_) => Standing::Heir,
            None => before.standing,
        };
        if standing.is_original() && stored > before.serial {
            let went_on = newest.is_some_and(|it| it.boot == before.boot);
            standing = if went_on { Standing::Copy } else { Standing::Behind };
        }
        if standing.is_original() && has_rebooted {
            standing = Standing::Blank;
        }

        if !was_here {
            if is_blank && standing == Standing::New {
                receipts.prepare().await;
            }
            self.bucket.mark(first.clone()).await.ok()?;
        } else if last.is_none() && !is_blank {
            // The operator says that the cluster is alone, and may have put backups back.
            self.bucket.mark(fork_mark(roll.cluster)).await.ok()?;
        }
        if last.is_some() && !has_signed {
            self.bucket.mark(super::returned::move_mark(roll.cluster)).await.ok()?;
        }
        self.bucket.anchor.get_or_init(|| first);
        let wait = if last.is_some() && stored > 0 { WATCH_FOR_ORIGINAL } else { Duration::ZERO };
        let line = line.unwrap_or(self.boot);
        self.begun.get_or_init(|| Begun { deletes_from: Instant::now() + wait, line });
        let last = LastSign { boot: self.boot, standing, line, ..before };
        receipts.create(last).await;
        let before = (before.boot, before.serial.max(stored));
        Some(State { receipts, before, last, double: None })
    }

    async fn claim(&self, roll: &Roll, state: &mut State) -> Result<(), Failure> {
        if self.renew(roll, state).await? == Standing::Heir
            && roll.is_owner(&self.signs(roll).await?) == Ok(true)
        {
            return Ok(());
        }
        if let Some((serial, seen_at)) = state.double {
            if seen_at.elapsed() < WATCH_FOR_ORIGINAL {
                return Err(Failure::Unavailable(format!(
                    "another process has just signed there as broker {}. Stop its cluster, or give either one a \
                     store of its own, and try again in {WATCH_FOR_ORIGINAL:?}",
                    self.own
                )));
            }
            (state.before.1, state.double) = (serial, None);
        }
        // The operator may have put backups back.
        self.bucket.mark(fork_mark(roll.cluster)).await?;
        state.last.standing = Standing::New;
        self.renew(roll, state).await.map(drop)
    }

    /// Whether the cluster was in this store before a new broker came.
    async fn is_settled(&self, roll: &Roll, signs: &Signs) -> Option<bool> {
        let topics = self.bucket.folders(format!("{}/", roll.cluster)).await.ok()?;
        Some(!topics.is_empty() || signs.renewed.iter().any(|it| it.standing != Standing::New))
    }

    async fn renew(&self, roll: &Roll, state: &mut State) -> Result<Standing, Failure> {
        let signs = self.signs(roll).await?;
        let State { receipts, before: (former, known), last, double: seen } = state;
        let newest = self.of_originals(&signs).max_by_key(|it| it.serial);
        let mut stale = Vec::new();
        if let Some(double) = newest.filter(|it| it.serial > *known) {
            *seen =
                seen.filter(|it| it.0 == double.serial).or(Some((double.serial, Instant::now())));
            if last.standing.is_original() {
                // A process cannot be copied, so one that goes on is the original.
                last.standing =
                    if double.boot == *former { Standing::Copy } else { Standing::Rival };
            }
        }
        match roll.is_owner(&signs).ok().filter(|_| signs.standing_of(self.boot).is_some()) {
            Some(true) if seen.is_none() => {
                last.standing = Standing::Heir;
                // What was written from these disks in the meantime was the original's doing after all.
                let (mark, line) = (fork_mark(roll.cluster), format!(".{}", last.line));
                let marks =
                    signs.keys.iter().filter(|it| it.starts_with(&mark) && it.ends_with(&line));
                stale.extend(marks.cloned());
            }
            Some(false) if last.standing == Standing::Behind => last.standing = Standing::Rival,
            _ => {}
        }
        let serial = last.serial.max(newest.map_or(0, |it| it.serial)).saturating_add(1);
        if receipts.note(LastSign { serial, ..*last }, &roll.disks).await {
            last.serial = serial;
        }

        let LastSign { serial, boot, standing, .. } = *last;
        let new = Sign {
            broker: self.own,
            serial,
            boot,
            roll: roll.checksum(),
            url: self.url(),
            standing,
        };
        self.bucket.mark(new.key(roll.cluster)).await?;
        let old = signs.renewed.iter().filter(|it| it.broker == self.own && **it != new);
        let old = old.filter(|it| match standing {
            _ if it.boot == boot => true,
            // A copy needs its own signs to find out what it is.
            Standing::Heir => it.standing.is_original(),
            // Only its own successor or the operator's word withdraws a rival's sign.
            Standing::Copy if it.standing == Standing::Rival => false,
            _ => !it.standing.is_original(),
        });
        stale.extend(old.map(|it| it.key(roll.cluster)));
        if !stale.is_empty() {
            // The next renewal tries again.
            _ = self.bucket.call(Request::Delete { keys: stale }).await;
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
}
