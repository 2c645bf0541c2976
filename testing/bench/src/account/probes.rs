//! What the machine costs any program while a load runs: a wake-up, a bare echo and a bare fsync.
//!
//! # Invariant
//!
//! A probe that is held up also counts the samples that it missed, as an open-loop load would.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;

use super::threads::Scheduled;

const INTERVAL: Duration = Duration::from_millis(2);
/// A probe's fsync takes the device from the brokers, so it is rare.
const FSYNC_INTERVAL: Duration = Duration::from_millis(20);

pub struct Probes {
    /// How much too late a sleeper woke without waiting for a core: on a VM, that is the host.
    pub host: Times,
    /// How long it then waited for a core.
    pub core: Times,
    /// To another thread and back, over loopback.
    pub echo: Times,
    /// Of one page that is written again.
    pub fsync: Times,
}

pub struct Times(Histogram<u64>);

impl Probes {
    pub fn until(end: Instant, folder: &Path) -> Result<Self> {
        thread::scope(|scope| {
            let (echo, fsync) = (scope.spawn(|| echoes(end)), scope.spawn(|| fsyncs(end, folder)));
            let [host, core] = wake_ups(end);
            let [echo, fsync] = [echo, fsync].map(|it| it.join().expect("a probe panicked"));
            Ok(Self { host, core, echo: echo?, fsync: fsync? })
        })
    }
}

impl Times {
    fn new() -> Self {
        Self(Histogram::new(2).expect("the precision is within range"))
    }

    fn until(end: Instant, pause: Duration, mut act: impl FnMut() -> Result<()>) -> Result<Self> {
        let mut times = Self::new();
        while Instant::now() < end {
            let began = Instant::now();
            act()?;
            times.note(began.elapsed(), pause);
            thread::sleep(pause);
        }
        Ok(times)
    }

    fn note(&mut self, time: Duration, interval: Duration) {
        let [time, interval] = [time, interval].map(|it| it.as_micros() as u64);
        self.0.record_correct(time, interval).expect("the histogram grows as needed");
    }

    pub fn least_ms(&self) -> f64 {
        self.0.min() as f64 / 1e3
    }

    pub fn mean_ms(&self) -> f64 {
        self.0.mean() / 1e3
    }

    pub fn p99_ms(&self) -> f64 {
        self.0.value_at_quantile(0.99) as f64 / 1e3
    }
}

fn wake_ups(end: Instant) -> [Times; 2] {
    let waited = || Scheduled::of(Path::new("/proc/thread-self")).unwrap_or_default().waiting;
    let (mut host, mut core) = (Times::new(), Times::new());
    while Instant::now() < end {
        let (began, before) = (Instant::now(), waited());
        thread::sleep(INTERVAL);
        let queued = Duration::from_secs_f64((waited() - before).max(0.0));
        host.note(began.elapsed().saturating_sub(INTERVAL + queued), INTERVAL);
        core.note(queued, INTERVAL);
    }
    [host, core]
}

fn echoes(end: Instant) -> Result<Times> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    [&near, &far].iter().try_for_each(|it| it.set_nodelay(true))?;
    thread::spawn(move || while far.read_exact(&mut [0]).and_then(|()| far.write(&[0])).is_ok() {});
    Times::until(end, INTERVAL, || Ok(near.write(&[0]).and_then(|_| near.read_exact(&mut [0]))?))
}

fn fsyncs(end: Instant, folder: &Path) -> Result<Times> {
    let file = tempfile::tempfile_in(folder)?;
    let write = || file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data());
    write()?;
    Times::until(end, FSYNC_INTERVAL, || Ok(write()?))
}
