//! A producer that is fed numbered scans without pause, so that every fault finds some in flight.

use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use hawser_harness::wait_for;

use crate::{Admin, Client, Ledger, PATIENCE, Program, Subject, scan};

const SCAN_INTERVAL: Duration = Duration::from_millis(2);
/// More than can have been in flight when a fault struck.
const PROGRESS_RECORDS: i64 = 20;

pub struct Fleet {
    client: Client,
    topic: String,
    admin: Admin,
    producer: Program,
    stop: Sender<()>,
    /// Returns how many scans it wrote.
    feeder: JoinHandle<usize>,
}

impl Fleet {
    /// Returns once scans are arriving.
    pub fn start(client: Client, cluster: &Subject, topic: &str) -> Result<Self> {
        let mut producer = client.producer(cluster, topic, &["none"])?;
        let mut input = producer.take_input().context("a new program has its input")?;
        let (stop, stopped) = mpsc::channel();
        let feeder = thread::spawn(move || {
            let is_wanted =
                || stopped.recv_timeout(SCAN_INTERVAL) == Err(RecvTimeoutError::Timeout);
            let mut write = |number| input.write_all((scan(number) + "\n").as_bytes()).is_ok();
            (0..).take_while(|&number| is_wanted() && write(number)).count()
        });
        let (topic, admin) = (topic.to_owned(), cluster.admin());
        let mut fleet = Self { client, topic, admin, producer, stop, feeder };
        fleet.wait_for_progress()?;
        Ok(fleet)
    }

    /// Waits until every partition has grown.
    pub fn wait_for_progress(&mut self) -> Result<()> {
        let before = self.admin.end_offsets(&self.topic)?;
        let mut has_grown = || {
            thread::sleep(Duration::from_millis(100));
            self.producer.ensure_running()?;
            let now = self.admin.end_offsets(&self.topic)?;
            Ok(now.iter().zip(&before).all(|(now, before)| now - before >= PROGRESS_RECORDS))
        };
        let outcome = || has_grown().map(|grown| grown.then_some(())).transpose();
        wait_for("every partition to grow", PATIENCE, outcome)?
    }

    /// Lets the producer finish, and returns the log once it is found to hold exactly what was
    /// sent.
    pub fn finish(self, cluster: &Subject) -> Result<Ledger> {
        drop(self.stop);
        let acknowledged = self.producer.finish()?;
        let sent = self.feeder.join().expect("the feeder does not panic");
        let log = Ledger::read(cluster, &self.topic)?;
        log.check_holds_exactly(0..sent)?;
        if self.client.reports_acknowledgements() {
            log.check_same_as(&Ledger::parse(&acknowledged)?)?;
        }
        Ok(log)
    }
}
