//! One client's producer and consumers, through all that makes a broker doubt their connections.
//!
//! Every third transaction is aborted throughout. The records and offsets are judged after each event.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::aborts::{check, is_committed, scans, script};
use crate::{Client, Ledger, Program, Subject, retry, scan};

/// The topic, the transactional id, and the group of the transactions' offsets.
const NAME: &str = "truck";
const READERS: &str = "billing";
const PARTITIONS: u32 = 3;
const TRANSACTIONS_PER_STAGE: usize = 6;
/// Longer than a broker takes to notice a cut, for which it must not mistake this.
const IDLE_SPELL: Duration = Duration::from_secs(12);
/// Long enough that the broker loses its partitions, and doubts what lies in its sockets.
const PAUSE: Duration = Duration::from_secs(3);

struct Life<'a> {
    cluster: &'a Subject,
    client: Client,
    producer: Program,
    transactions: usize,
}

/// Aborts, an idle spell, a pause, moved coordinators, and new instances that overlap the old ones.
pub fn live_long(client: Client) -> Result<()> {
    let cluster = Subject::hawser(3)?;
    let admin = cluster.admin();
    admin.create_topic(NAME, PARTITIONS.cast_signed())?;
    // KafkaJS gives up on a coordinator that is loading.
    admin.transaction_coordinator(NAME)?;
    admin.committed_offsets(NAME)?;
    let produce = || {
        let arguments = ["produce", &cluster.bootstrap(), NAME, "none", NAME];
        Program::start(client.command()?.env("DEFAULT_RETRIES", "1").args(arguments))
    };
    let consume = || client.consumer(&cluster, NAME, READERS, "eager");
    let mut life = Life { cluster: &cluster, client, producer: produce()?, transactions: 0 };
    let first_reader = consume()?;
    life.go_on()?;

    sleep(IDLE_SPELL);
    life.go_on()?;

    cluster.pause_for(admin.transaction_coordinator(NAME)?, PAUSE)?;
    for topic in ["__transaction_state", "__consumer_offsets", NAME] {
        admin.wait_until_in_sync(topic)?;
        admin.lead_elsewhere_and_back(topic)?;
    }
    life.go_on()?;

    admin.lead_elsewhere("__transaction_state")?;
    let second_reader = consume()?;
    life.go_on()?;

    let ends = admin.end_offsets(NAME)?;
    life.producer.write(&format!("begin\n{}\n", scan(usize::MAX)))?;
    retry(|| {
        ensure!(admin.end_offsets(NAME)? != ends, "the old instance has written nothing");
        Ok(())
    })?;
    let mut zombie = std::mem::replace(&mut life.producer, produce()?);
    life.go_on()?;
    zombie.write("commit\n")?;
    ensure!(zombie.finish().is_err(), "the old instance was told that it has committed");

    // The first reader must find its moved coordinator to join the second. Until then aiokafka cannot stop,
    // with Kafka either: journal/bugs/aiokafka-cannot-stop-after-its-coordinator-has-moved.md
    admin.wait_until_group_is_stable(READERS, 2)?;
    let read_first = first_reader.finish()?;
    life.go_on()?;
    life.producer.finish()?;
    let stored = Ledger::read(&cluster, NAME)?;
    retry(|| stored.check_same_as(&Ledger::parse(&(second_reader.output() + &read_first))?))?;
    second_reader.finish()?;
    let (offsets, ends) = (admin.committed_offsets(READERS)?, admin.end_offsets(NAME)?);
    // Some clients commit past the markers that follow their last record.
    let due = (0..PARTITIONS).zip(ends).map(|(it, end)| stored.end_of(it).cast_signed()..=end);
    let due = Vec::from_iter(due);
    ensure!(
        offsets.len() == due.len() && due.iter().zip(&offsets).all(|(due, it)| due.contains(it)),
        "the readers have committed {offsets:?}, and not {due:?}"
    );
    cluster.finish()
}

impl Life<'_> {
    fn go_on(&mut self) -> Result<()> {
        check(self.cluster, self.client, NAME, self.transactions)?;
        for _ in 0..TRANSACTIONS_PER_STAGE {
            self.producer.write(&script(self.client, self.transactions))?;
            self.transactions += 1;
        }
        let committed = (0..self.transactions).filter(|&it| is_committed(it)).flat_map(scans);
        retry(|| Ledger::read(self.cluster, NAME)?.check_holds_exactly(committed.clone()))?;
        self.producer.ensure_running()?;
        check(self.cluster, self.client, NAME, self.transactions)
    }
}
