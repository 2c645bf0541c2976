//! Runs tiered storage's operations on a thread of their own, against the store of `tiering.url`.
//!
//! # Invariant
//!
//! Every command is answered, since every request to the store has a deadline. A store that cannot be
//! reached keeps no node from starting.

mod bucket;
mod dropped;
mod folder;
mod receipts;
mod returned;
mod roll;
mod signer;
mod strays;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hawser_model::metadata::{Cluster, TopicFolder};
use hawser_model::{Map, Nonce};
use hawser_tiering::{
    Command, Failure, Job, Limits, Output, Reply, Request, Response, StoreError, copy_mark,
    object_key, topic_folder,
};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc, oneshot, watch};

use self::bucket::Bucket;
use self::dropped::Dropped;
use self::roll::{Roll, Signs, use_mark};
use self::signer::{Begun, Claim, Signer};
use crate::config::{Config, Role, TieringSettings};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::threads;

/// Receiving takes a core for each 1.5 GB/s. On the operations' thread it would hold up every read.
const MOST_REQUEST_THREADS: usize = 4;
/// The other brokers get this long to renew their signs after one has started.
const WAIT_FOR_SIGNS: Duration = Duration::from_secs(5);
const LOOK_FOR_SIGNS_EVERY: Duration = Duration::from_millis(200);
/// Earlier uploads are looked for in this many partitions of each of this many topics, on the broker's thread.
const SAMPLED: usize = 32;

type Recipient = Box<dyn FnOnce(Result<Reply, Failure>) + Send>;

enum Input {
    Command(Command, Recipient),
    Response(hawser_tiering::Call, Result<Response, StoreError>),
}

/// Without a store, it fails every command.
#[derive(Clone)]
pub struct Tiering(Option<Arc<Running>>);

struct Running {
    inputs: Mailbox<Input>,
    bucket: Arc<Bucket>,
    thread: Handle,
    boot: Nonce,
    /// The checksum of `tiering.url`.
    url: u64,
    begun: Arc<OnceLock<Begun>>,
    is_heir: Arc<AtomicBool>,
    claims: mpsc::Sender<Claim>,
    roll: watch::Sender<Option<Roll>>,
    /// The index in the metadata log as of which `roll` is.
    learned: AtomicU64,
    /// When [`returned`] objects were last looked for. It is locked meanwhile.
    looked_at: Arc<Mutex<Instant>>,
}

impl Running {
    /// See [`roll`].
    async fn call_roll(&self, deletes: bool) -> Result<(Roll, Signs), Failure> {
        loop {
            let roll = self.roll.borrow().clone();
            let roll = roll.ok_or(Failure::Unavailable("this broker has not registered".into()))?;
            let signs = roll.call(&self.bucket).await?;
            let verdict = match deletes {
                true => roll.ensure_owner(&signs),
                false => roll.ensure_shared(&signs, self.url),
            };
            if verdict.is_ok() || roll.since.elapsed() > WAIT_FOR_SIGNS {
                return verdict.map(|()| (roll, signs));
            }
            tokio::time::sleep(LOOK_FOR_SIGNS_EVERY).await;
        }
    }

    fn begun(&self) -> Result<&Begun, Failure> {
        self.begun.get().ok_or(Failure::Unavailable("it shows no sign of this broker".into()))
    }

    /// A roll call that lets this process delete. See [`signer`].
    async fn call_owners(&self) -> Result<(Roll, Signs), Failure> {
        let found = self.call_roll(true).await?;
        let from = self.begun()?.deletes_from;
        if found.1.asked_at >= from.into_std() {
            return Ok(found);
        }
        tokio::time::sleep_until(from).await;
        self.call_roll(true).await
    }

    /// All brokers may have been given a wrong store together.
    async fn ensure_has_any(&self, folders: &[TopicFolder]) -> Result<(), Failure> {
        let Some(&first) = folders.first() else { return Ok(()) };
        let found = self.bucket.folders(format!("{}/", first.cluster)).await?;
        if folders.iter().any(|&it| found.contains(&topic_folder(it))) {
            return Ok(());
        }
        Err(Failure::Unavailable(format!(
            "it lacks this cluster's earlier uploads, such as {}. See that `tiering.url` is right, that it is \
             mounted, and that any copy into it has ended. Only if the earlier store is lost for good, give up the \
             uploaded records of every tiered topic with DeleteRecords",
            topic_folder(first)
        )))
    }
}

/// Some of the folders that have retained records.
fn used_folders(cluster: &Cluster) -> Vec<TopicFolder> {
    let topics = cluster.topics().filter(|it| it.is_tiered()).take(SAMPLED).filter(|topic| {
        let mut partitions = topic.partitions.iter().take(SAMPLED);
        partitions.any(|it| it.tiered.as_ref().is_some_and(|to| to.uploaded.end > it.start.offset))
    });
    topics.filter_map(|it| cluster.folder_of(it.id)).collect()
}

impl Tiering {
    pub fn start(config: &Config, boot: Nonce, metrics: Arc<Metrics>) -> Result<Self> {
        let settings = &config.tiering;
        let location = settings.location()?.filter(|_| config.has_role(Role::Broker));
        let Some(location) = location else { return Ok(Self(None)) };
        let limits = Limits { cache_bytes: settings.cache_bytes, ..Limits::default() };
        let (inputs, runtime) =
            (Mailbox::new(), threads::shared_event_loop("object-store", MOST_REQUEST_THREADS)?);
        let (bucket, thread) = (Arc::new(Bucket::new(location)), runtime.handle().clone());
        let (signer, (roll, rolls)) =
            (Signer::new(config, boot, bucket.clone()), watch::channel(None));
        let (url, learned) = (signer.url(), AtomicU64::default());
        let (begun, (claims, claimed)) = (signer.begun.clone(), mpsc::channel(1));
        let is_heir = signer.is_heir.clone();
        thread.spawn(signer.run(rolls, claimed));
        let running = Running {
            inputs: inputs.clone(),
            bucket: bucket.clone(),
            thread,
            boot,
            url,
            begun,
            is_heir,
            claims,
            roll,
            learned,
            looked_at: Arc::new(Instant::now().into()),
        };
        std::thread::Builder::new().name("tiering".to_owned()).spawn(move || {
            runtime.block_on(serve(
                hawser_tiering::Tiering::new(limits, boot),
                inputs,
                bucket,
                metrics,
            ))
        })?;
        Ok(Self(Some(running.into())))
    }

    /// The running broker with the lowest id does this for all.
    fn look_for_returned(&self, cluster: &Cluster) {
        let Some(running) = &self.0 else { return };
        let Ok(mut looked_at) = running.looked_at.clone().try_lock_owned() else { return };
        if looked_at.elapsed() < returned::LOOK_EVERY {
            return;
        }
        *looked_at = Instant::now();
        let first = cluster.brokers().find(|it| it.is_up() && it.has_object_store);
        if first.is_some_and(|it| it.boot == running.boot) {
            let (tiering, own, cluster) = (self.clone(), running.clone(), cluster.clone());
            running.thread.spawn(async move {
                // The next look tries again.
                _ = returned::purge(&tiering, &own, cluster).await;
                drop(looked_at);
            });
        }
    }

    /// Costs next to nothing unless the metadata has changed.
    pub fn learn(&self, cluster: &Cluster) {
        self.look_for_returned(cluster);
        let index = cluster.position.index;
        if let Some(it) = &self.0
            && it.learned.swap(index, Ordering::Relaxed) != index
        {
            let new = Roll::of(cluster, it.boot);
            let is_same = it.roll.borrow().as_ref().map(|it| (&it.members, &it.disks))
                == new.as_ref().map(|it| (&it.members, &it.disks));
            if !is_same {
                it.roll.send_replace(new);
            }
        }
    }

    /// Carries out a command of the broker's. One that changes the store counts only between two roll calls,
    /// since a share may be unmounted meanwhile.
    pub fn carry_out(&self, cluster: &Cluster, command: Command, then: Recipient) {
        let Some(running) = self.0.clone() else { return self.submit(command, then) };
        // Other commands find out by themselves whether the store has their history.
        let (deletes, folders) = match &command {
            Command::Write(it) if it.base.is_none_or(|base| base.end <= it.start) => {
                (false, used_folders(cluster))
            }
            Command::Write(_) => (false, Vec::new()),
            Command::Purge { .. } => (true, used_folders(cluster)),
            Command::Sweep { .. } => (true, Vec::new()),
            // A copy of the cluster must not speak for the original's partitions.
            Command::Vouch { .. } if !running.is_heir.load(Ordering::Relaxed) => {
                return then(Ok(Reply::Done));
            }
            _ => return self.submit(command, then),
        };
        let dropped = Dropped::of(cluster, &command);
        let (thread, tiering) = (running.thread.clone(), self.clone());
        let checked = async move {
            if let Command::Purge { folder } = command {
                // The purge itself may have to wait.
                let (_, signs) = running.call_roll(true).await?;
                dropped.mark(&running.bucket, &signs, running.boot).await?;
                running.bucket.mark(returned::purge_mark(folder)).await?;
            }
            let (roll, signs) = match deletes {
                true => running.call_owners().await?,
                false => running.call_roll(false).await?,
            };
            let used = use_mark(roll.cluster);
            if !signs.has(&used) {
                running.ensure_has_any(&folders).await?;
            }
            if !deletes && roll.may_be_copy(&signs) {
                let copied = copy_mark(roll.cluster, running.boot, running.begun()?.line);
                if !signs.has(&copied) {
                    running.bucket.mark(copied).await?;
                }
            } else if !deletes {
                dropped.mark(&running.bucket, &signs, running.boot).await?;
            }
            let reply = tiering.ask(command).await?;
            running.call_roll(false).await?;
            dropped.unmark(&running.bucket, &signs).await;
            // It may also have come back since the write.
            if let Reply::Written(it) = &reply {
                let get = Request::Get { key: object_key(it.manifest), range: 0..1 };
                running.bucket.call(get).await?;
                if !signs.has(&used) {
                    running.bucket.mark(used).await?;
                }
            }
            Ok(reply)
        };
        thread.spawn(async { then(checked.await) });
    }

    /// What this broker's store lacks is lost only if that is the store which the cluster shares.
    pub async fn ensure_shared(&self) -> Result<(), Failure> {
        let Some(running) = self.0.clone() else { return Ok(()) };
        let call = running.thread.clone().spawn(async move { running.call_roll(false).await });
        call.await.expect("the store's threads never end").map(drop)
    }

    /// See [`Claim`]. Returns false if this broker has no store.
    pub async fn claim(&self) -> Result<bool, Failure> {
        let Some(running) = &self.0 else { return Ok(false) };
        let (claim, outcome) = oneshot::channel();
        _ = running.claims.send(claim).await;
        outcome.await.unwrap_or_else(|_| {
            Err(Failure::Unavailable("it shows no sign of this broker".into()))
        })?;
        Ok(true)
    }

    fn submit(&self, command: Command, then: Recipient) {
        match &self.0 {
            Some(it) => it.inputs.send(Input::Command(command, then)),
            None => then(Err(Failure::Unavailable("this broker has no `tiering.url`".into()))),
        }
    }

    pub async fn ask(&self, command: Command) -> Result<Reply, Failure> {
        let (sender, reply) = oneshot::channel();
        self.submit(command, Box::new(|result| _ = sender.send(result)));
        reply.await.expect("every command is answered")
    }
}

async fn serve(
    mut engine: hawser_tiering::Tiering,
    inputs: Mailbox<Input>,
    bucket: Arc<Bucket>,
    metrics: Arc<Metrics>,
) {
    let (mut arrived, mut recipients, mut last_job) = (Vec::new(), Map::default(), Job(0));
    loop {
        inputs.receive(&mut arrived).await;
        for input in arrived.drain(..) {
            match input {
                Input::Command(command, recipient) => {
                    last_job.0 += 1;
                    recipients.insert(last_job, recipient);
                    engine.submit(last_job, command);
                }
                Input::Response(call, response) => engine.answer(call, response),
            }
        }
        for output in engine.run() {
            match output {
                Output::Call(call, request) => {
                    let (inputs, bucket, metrics) =
                        (inputs.clone(), bucket.clone(), metrics.clone());
                    tokio::spawn(async move {
                        inputs
                            .send(Input::Response(call, measure(&bucket, request, &metrics).await));
                    });
                }
                Output::Done(job, result) => {
                    if let Err(Failure::Corrupt(_) | Failure::NoManifest) = result {
                        metrics.object_store_corruptions.inc();
                    }
                    recipients.remove(&job).expect("each job is done once")(result);
                }
            }
        }
        metrics.object_store_cache_bytes.set(engine.cache_bytes() as i64);
    }
}

async fn measure(
    bucket: &Bucket,
    request: Request,
    metrics: &Metrics,
) -> Result<Response, StoreError> {
    let (began, bytes) = (Instant::now(), request.bytes());
    let traffic = match request {
        Request::Put { .. } => &metrics.object_store_sent_bytes,
        _ => &metrics.object_store_received_bytes,
    };
    let response = bucket.call(request).await;
    metrics.object_store_requests.inc();
    metrics.object_store_request_microseconds.inc_by(began.elapsed().as_micros() as u64);
    match &response {
        Ok(_) => traffic.inc_by(bytes),
        Err(_) => metrics.object_store_failures.inc(),
    };
    response
}

/// Writes, reads, lists and deletes a small object.
pub fn check(settings: &TieringSettings) -> Result<()> {
    let Some(location) = settings.location()? else { return Ok(()) };
    let (bucket, runtime) = (Bucket::new(location), threads::event_loop()?);
    let folder = format!("check-{}/", Nonce::new(rand::random()));
    let (key, body) = (format!("{folder}probe"), Bytes::from("hawser node --check"));
    let get = Request::Get { key: key.clone(), range: 1..6 };
    let list = Request::List { folder, after: String::new(), most: 2 };
    let steps = [
        ("write", Request::Put { key: key.clone(), parts: vec![body.clone()] }, Response::Done),
        ("read", get, Response::Bytes(body.slice(1..6))),
        ("list", list, Response::Keys(vec![key.clone()])),
        ("delete", Request::Delete { keys: vec![key] }, Response::Done),
    ];
    let outcome = steps.into_iter().try_for_each(|(verb, request, expected)| {
        let failure = format!("setting `tiering.url`: cannot {verb} an object");
        let response = runtime.block_on(bucket.call(request)).with_context(|| failure.clone())?;
        ensure!(response == expected, "{failure}: the store gave a wrong answer");
        Ok(())
    });
    runtime.shutdown_background();
    outcome
}
