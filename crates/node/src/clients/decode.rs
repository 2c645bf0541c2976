//! Decodes frames into requests, and validates every record batch in them.
//!
//! # Invariant
//!
//! A thread that serves connections spends only a bounded time on decoding in each of its rounds,
//! however many connections it has. The rest goes to a small thread pool, where clients take turns.
//! What a request decompresses to is not known beforehand, so it is tried with ever larger
//! allowances. The last try has threads of its own, so an ordinary request never waits behind those
//! that expand enormously.

mod intakes;

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hawser_broker::admission::{Account, Client, Turns};
use hawser_broker::{Chore, ChoreResult, Intakes};
use hawser_protocol::batch::{Allowance, FingerprintKey, Packer};
use hawser_protocol::kafka::produce::{self, Checks};
use hawser_protocol::kafka::{Malformed, Request, RequestBody};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::intakes::{IntakeLanes, Room};
use super::screen::Screen;
use crate::metrics::Metrics;
use crate::threads;

/// Frames larger than this are decoded in the thread pool.
const CHEAP_FRAME_BYTES: usize = super::budget::ORDINARY_BYTES;
/// So are frames that decompress to more than this.
const CHEAP_PLAIN_BYTES: usize = 128 << 10;
/// Once a thread has decoded this much in one round, both of those limits are [`TINY_BYTES`].
const BYTES_PER_ROUND: usize = 4 << 20;
const TINY_BYTES: usize = 2 << 10;
/// Stock clients' batches decompress to less, or else to less than [`Allowance::RATIO`] times their size.
const ORDINARY_PLAIN_BYTES: usize = 2 << 20;
const MAX_THREADS: usize = 4;
const MAX_THREADS_FOR_ENORMOUS: usize = 2;

thread_local! {
    /// The bytes that this thread has decoded, of frames and of what they decompress to.
    static DECODED_BYTES: Cell<usize> = const { Cell::new(0) };
}

type Queue = Mutex<Turns<Box<dyn FnOnce() + Send>>>;

pub struct Decoder {
    ordinary: Pool,
    enormous: Pool,
    chores: Pool,
    intakes: RwLock<Arc<Intakes>>,
    /// Spares most clusters a lock that all threads share.
    has_intakes: AtomicBool,
    pub key: Arc<OnceLock<FingerprintKey>>,
    /// Apart, so that a topic with a slow codec holds up no write to an ordinary one.
    for_intakes: IntakeLanes,
}

struct Pool {
    threads: Handle,
    queue: Arc<Queue>,
}

pub struct Decoded {
    pub request: Request,
    /// See [`Checks::field_bytes`].
    pub field_bytes: usize,
}

/// Gives up a place in the queue when it is dropped.
struct Waiting<'a>(&'a Queue, u64);

impl Decoder {
    pub fn new() -> anyhow::Result<Self> {
        let ordinary = Pool::new("decode", MAX_THREADS)?;
        let enormous = Pool::new("decompress", MAX_THREADS_FOR_ENORMOUS)?;
        let for_intakes = IntakeLanes::new()?;
        Ok(Self {
            ordinary,
            enormous,
            chores: Pool::new("chores", MAX_THREADS_FOR_ENORMOUS)?,
            intakes: RwLock::default(),
            has_intakes: AtomicBool::new(false),
            key: Arc::default(),
            for_intakes,
        })
    }

    pub fn set_intakes(&self, topics: Intakes) {
        let mut intakes = self.intakes.write();
        self.has_intakes.store(!topics.is_empty(), Ordering::Release);
        *intakes = Arc::new(topics);
    }

    /// Topics take turns, as clients do in the other pools.
    pub async fn run_chore(&self, chore: Chore) -> ChoreResult {
        let mut account = Account::of(Client(chore.topic.get() as u16));
        self.chores.in_turn(0, &mut account, || chore.run()).await
    }

    /// Gives each batch its topic's codec, and compares its records with the topic's limits. The room
    /// must be kept until the write is admitted.
    pub async fn take_in(
        &self,
        write: &mut produce::Request,
        account: &mut Account,
    ) -> Option<Room> {
        if !self.has_intakes.load(Ordering::Acquire) {
            return None;
        }
        let is_concerned =
            |it: &Intakes| write.partitions.iter().any(|to| it.contains_key(&to.topic));
        let intakes = Some(&*self.intakes.read()).filter(|it| is_concerned(it)).cloned()?;
        Some(Box::pin(self.for_intakes.take_in(intakes, write, account)).await)
    }

    /// `account` is the connection's, and counts only its turns in the pool.
    pub async fn decode(
        &self,
        frame: Bytes,
        screen: Screen,
        account: &mut Account,
        metrics: &Metrics,
    ) -> Result<Decoded, Malformed> {
        let (most_frame_bytes, plain_bytes) = match DECODED_BYTES.get() {
            ..BYTES_PER_ROUND => (CHEAP_FRAME_BYTES, CHEAP_PLAIN_BYTES),
            _ => (TINY_BYTES, TINY_BYTES),
        };
        let mut tried_bytes = 0;
        if frame.len() <= most_frame_bytes {
            let (request, bytes_left) =
                decode_within(frame.clone(), &screen, self.key.get(), plain_bytes);
            count_in_round(frame.len() + plain_bytes - bytes_left);
            if bytes_left > 0 {
                return request;
            }
            tried_bytes = plain_bytes;
        }
        metrics.client_requests_offloaded.inc();
        Box::pin(self.decode_in_pool(frame, screen, tried_bytes, account)).await
    }

    /// The frame is known to decompress to at least `tried_bytes`.
    async fn decode_in_pool(
        &self,
        frame: Bytes,
        screen: Screen,
        mut tried_bytes: usize,
        account: &mut Account,
    ) -> Result<Decoded, Malformed> {
        let size = frame.len();
        let attempt = |plain_bytes| {
            let (frame, screen, key) = (frame.clone(), screen.clone(), Arc::clone(&self.key));
            move || decode_within(frame, &screen, key.get(), plain_bytes)
        };
        let ordinary_bytes = ORDINARY_PLAIN_BYTES + Allowance::RATIO * size;
        for plain_bytes in [CHEAP_PLAIN_BYTES, ordinary_bytes] {
            if plain_bytes > tried_bytes.max(size) {
                let turn = self.ordinary.in_turn(size + tried_bytes, account, attempt(plain_bytes));
                if let (request, 1..) = turn.await {
                    return request;
                }
                tried_bytes = plain_bytes;
            }
        }
        let most_bytes = Allowance::for_request(size).bytes_left();
        self.enormous.in_turn(size, &mut account.anew(), attempt(most_bytes)).await.0
    }
}

impl Pool {
    fn new(name: &str, most_threads: usize) -> anyhow::Result<Self> {
        let threads = threads::spawn_pool(name, threads::pool_size(most_threads))?;
        Ok(Self { threads, queue: Arc::default() })
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        bytes: usize,
        account: &mut Account,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, outcome) = oneshot::channel();
        let job = Box::new(move || drop(sender.send(work())));
        let _waiting = Waiting(&self.queue, self.queue.lock().push(job, bytes as u64, account));
        let queue = Arc::clone(&self.queue);
        self.threads.spawn_blocking(move || {
            let job = queue.lock().pop();
            job.map(|job| job())
        });
        outcome.await.expect("every job gets its turn")
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().remove(self.1);
    }
}

/// Also returns what is left of `plain_bytes`. If nothing is, batches were refused for that reason.
fn decode_within(
    frame: Bytes,
    screen: &Screen,
    key: Option<&FingerprintKey>,
    plain_bytes: usize,
) -> (Result<Decoded, Malformed>, usize) {
    let (size, allowance) = (frame.len(), Allowance::of(plain_bytes));
    let screen: &produce::Screen = &|id, topic| screen.check(id, topic);
    let mut checks = Checks { key, ..Checks::new(allowance, screen) };
    let request = Request::decode_with(frame, &mut checks);
    let field_bytes = checks.field_bytes;
    (
        request.map(|it| Decoded { request: unshare(it, size), field_bytes }),
        checks.allowance.bytes_left(),
    )
}

/// The count begins anew once all the tasks that are ready now have run, which is a round. That is
/// arranged well before the limit, so that the bytes of many rounds never add up to it.
fn count_in_round(bytes: usize) {
    let before = DECODED_BYTES.replace(DECODED_BYTES.get() + bytes);
    if (before + 1..=before + bytes).contains(&(BYTES_PER_ROUND / 8)) {
        tokio::spawn(async {
            tokio::task::yield_now().await;
            DECODED_BYTES.set(0);
        });
    }
}

/// Copies out each batch that would otherwise keep alive a frame much larger than itself. A small one
/// is left for the broker to pack, if it is appended.
fn unshare(mut request: Request, frame_bytes: usize) -> Request {
    if let RequestBody::Produce(produce) = &mut request.body {
        let batches = produce.partitions.iter_mut().flat_map(|partition| &mut partition.batch);
        batches.for_each(|batch| Packer::detach(&mut batch.body, frame_bytes));
    }
    request
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use bytes::BytesMut;
    use hawser_model::Timestamp;
    use hawser_protocol::batch::{Builder, Compression};
    use hawser_protocol::kafka::client;
    use tokio::task::{JoinHandle, yield_now};

    use super::*;

    pub fn write(compression: Compression, value_bytes: usize) -> Bytes {
        let (builder, value) = (Builder::new().compression(compression), vec![7; value_bytes]);
        let batch = builder.record(Timestamp::new(1), None, Some(&value)).finish();
        let (request, mut bytes) =
            (client::produce_request("scans", [(0, &batch)]), BytesMut::new());
        client::encode_request(&request, 9, 0, &mut bytes).unwrap();
        bytes.split_off(4).freeze()
    }

    /// Each frame is another connection's.
    fn begin(decoder: &Arc<Decoder>, metrics: &Arc<Metrics>, frame: &Bytes) -> JoinHandle<Decoded> {
        let (decoder, metrics, frame) = (Arc::clone(decoder), Arc::clone(metrics), frame.clone());
        tokio::spawn(async move {
            decoder.decode(frame, Screen::OPEN, &mut Account::default(), &metrics).await.unwrap()
        })
    }

    #[tokio::test]
    async fn an_ordinary_request_does_not_wait_behind_those_that_expand_enormously() {
        // The threads for those are kept busy, as if by very many of them.
        let (decoder, metrics) = (Arc::new(Decoder::new().unwrap()), Arc::default());
        let ends = [(); MAX_THREADS_FOR_ENORMOUS].map(|()| {
            let (end, ended) = mpsc::channel::<()>();
            decoder.enormous.threads.spawn_blocking(move || ended.recv());
            end
        });
        let bomb = write(Compression::Zstd, 8 << 20);
        let bombs = [(); 20].map(|()| begin(&decoder, &metrics, &bomb));

        for compression in [Compression::None, Compression::Zstd] {
            begin(&decoder, &metrics, &write(compression, 1_000_000)).await.unwrap();
        }

        assert!(bombs.iter().all(|bomb| !bomb.is_finished()));
        drop(ends);
        for bomb in bombs {
            let RequestBody::Produce(write) = bomb.await.unwrap().request.body else { panic!() };
            assert!(write.partitions[0].batch.is_ok());
        }
    }

    #[tokio::test]
    async fn a_thread_decompresses_only_so_much_in_a_round_however_many_connections_it_has() {
        let (decoder, metrics) = (Arc::new(Decoder::new().unwrap()), Arc::new(Metrics::default()));
        DECODED_BYTES.set(0);
        let frame = write(Compression::Zstd, 100_000);
        for request in [(); 60].map(|()| begin(&decoder, &metrics, &frame)) {
            request.await.unwrap();
        }
        assert_eq!(metrics.client_requests_offloaded.get(), 18);

        while DECODED_BYTES.get() > 0 {
            yield_now().await;
        }
        begin(&decoder, &metrics, &frame).await.unwrap();
        assert_eq!(metrics.client_requests_offloaded.get(), 18);
    }

    #[tokio::test]
    async fn a_steady_load_is_never_handed_to_the_pool() {
        let (decoder, metrics) = (Arc::new(Decoder::new().unwrap()), Arc::new(Metrics::default()));
        DECODED_BYTES.set(0);
        let frame = write(Compression::None, 30_000);
        for _round in 0..100 {
            for request in [(); 11].map(|()| begin(&decoder, &metrics, &frame)) {
                request.await.unwrap();
            }
            yield_now().await;
        }
        assert_eq!(metrics.client_requests_offloaded.get(), 0);
    }

    #[test]
    fn the_name_that_an_answer_keeps_does_not_keep_the_frame() {
        let frame = Bytes::copy_from_slice(&write(Compression::None, 100_000));
        let (request, _) = decode_within(frame.clone(), &Screen::OPEN, None, 1);
        let Request { header, body: RequestBody::Produce(write) } = request.unwrap().request else {
            panic!()
        };
        let _name = write.partitions[0].topic.clone();
        drop((header, write));
        assert!(frame.is_unique());
    }
}
