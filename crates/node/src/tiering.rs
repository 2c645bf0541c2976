//! Runs tiered storage's operations on a thread of their own, against the store of `tiering.url`.
//!
//! # Invariant
//!
//! Every command is answered, since every request to the store has a deadline. A store that cannot be
//! reached keeps no node from starting.

mod bucket;
mod roll;

use std::sync::{Arc, Once};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hawser_model::metadata::{Cluster, TopicFolder};
use hawser_model::{Map, Nonce, Offset};
use hawser_tiering::{
    Command, Failure, History, Job, Limits, Output, Reply, Request, Response, StoreError,
};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::bucket::Bucket;
use crate::config::{Config, Role, TieringSettings};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::threads;

/// Receiving takes a core for each 1.5 GB/s. On the operations' thread it would hold up every read.
const MOST_REQUEST_THREADS: usize = 4;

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
    signer: roll::Signer,
    signing: Once,
}

impl Tiering {
    pub fn start(config: &Config, metrics: Arc<Metrics>) -> Result<Self> {
        let (settings, boot) = (&config.tiering, Nonce::new(rand::random()));
        let location = settings.location()?.filter(|_| config.has_role(Role::Broker));
        let Some(location) = location else { return Ok(Self(None)) };
        let limits = Limits { cache_bytes: settings.cache_bytes, ..Limits::default() };
        let (inputs, runtime) =
            (Mailbox::new(), threads::shared_event_loop("object-store", MOST_REQUEST_THREADS)?);
        let (bucket, thread) = (Arc::new(Bucket::new(location)), runtime.handle().clone());
        let (signer, signing) = (roll::Signer::of(config), Once::new());
        let running =
            Running { inputs: inputs.clone(), bucket: bucket.clone(), thread, signer, signing };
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

    /// Costs nothing once it has been given the cluster's id.
    pub fn learn(&self, cluster: &Cluster) {
        if let Some((it, id)) = self.0.as_ref().zip(cluster.metadata_log_id()) {
            it.signing
                .call_once(|| drop(it.thread.spawn(it.signer.clone().sign(it.bucket.clone(), id))));
        }
    }

    /// Carries out a command of the broker's.
    pub fn carry_out(&self, cluster: &Cluster, command: Command, then: Recipient) {
        // A base that has expired may be gone, so it does not tell which store this is.
        let (running, write) = match (&self.0, &command) {
            (Some(running), Command::Write(it))
                if it.base.is_none_or(|base| base.end <= it.start) =>
            {
                (running, it)
            }
            _ => return self.submit(command, then),
        };
        let (signs, id) = (roll::Signs::of(cluster, write.base), write.folder.cluster);
        let (bucket, tiering) = (running.bucket.clone(), self.clone());
        let checked = async move {
            signs.check(&bucket, id).await?;
            let reply = tiering.ask(command).await?;
            signs.check(&bucket, id).await.map(|()| reply)
        };
        running.thread.spawn(async { then(checked.await) });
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

    /// With how far any object reaches by its name.
    pub async fn histories(
        &self,
        folder: TopicFolder,
        partition: u32,
    ) -> Result<(Vec<History>, Offset), Failure> {
        let reply = self.ask(Command::Histories { folder, partition }).await?;
        let Reply::Histories { histories, named_end } = reply else {
            unreachable!("each command has its own reply")
        };
        Ok((histories, named_end))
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
