//! The retry storm: a whole cluster is down for a while, and impatient producers then bring their
//! backlogs all at once, to a broker whose link has only so much to spare.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use hawser_harness::{Cluster, Node, Sandbox};
use serde::Serialize;
use tempfile::TempDir;

use crate::admin::Admin;
use crate::generator::{Generator, Pace, Plan, Second, Shared};
use crate::link::{self, Link};
use crate::load::LoadName;
use crate::rig::in_own_thread;
use crate::table::{Table, number, publish};
use crate::team::Team;
use crate::{rig, traffic};

const BROKERS: u16 = 6;
const VICTIM: u32 = 5;
const RETENTION: Duration = Duration::from_secs(60);
/// The storm is over once no second's p99 is above this.
const CALM_P99_MS: f64 = 500.0;

#[derive(Debug, Args)]
pub struct Storm {
    /// Events a second for each broker. Each is 1 KiB.
    #[arg(long, default_value_t = 10_000.0)]
    rate_per_broker: f64,
    /// What the link from the clients to one broker carries.
    #[arg(long, default_value_t = 30.0)]
    link_megabytes_per_second: f64,
    /// What other nodes send to that broker takes the same link. That is twice as much again.
    #[arg(long)]
    shared_link: bool,
    /// The link drops packets while this much time's worth waits.
    #[arg(long, default_value_t = 400.0)]
    queue_ms: f64,
    /// The largest packet, in bytes.
    #[arg(long, default_value_t = 60_000)]
    mtu: u32,
    /// How long every node stays dead.
    #[arg(long, default_value_t = 12)]
    outage_seconds: u64,
    /// How long the load goes on after that.
    #[arg(long, default_value_t = 45)]
    seconds: u64,
    /// After this long without an answer, a producer hangs up and sends everything again.
    #[arg(long, default_value_t = 1000)]
    request_timeout_ms: u64,
    /// Where the disks are. They grow to about 20 GB.
    #[arg(long, default_value = "/dev/shm")]
    data: PathBuf,
    /// A setting for every node.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Outcome {
    /// From the end of the outage. Infinite if the storm outlasted the load.
    calm_after_s: f64,
    longest_wait_s: f64,
    link_megabytes: f64,
    /// By every broker.
    acknowledged_megabytes: f64,
    p99_ms_by_second: Vec<f64>,
}

impl Storm {
    pub fn run(&self, out: &Path) -> Result<()> {
        hawser_stock::require("ip", "iproute2")?;
        hawser_harness::binary()?;
        let it = in_own_thread(|| self.trial())?;
        let mut table = Table::new(["calm after, s", "longest wait, s", "link MB", "acked MB"]);
        let figures =
            [it.calm_after_s, it.longest_wait_s, it.link_megabytes, it.acknowledged_megabytes];
        table.push(figures.map(number));
        publish(out, "storm", &table, &it)
    }

    fn trial(&self) -> Result<Outcome> {
        let sandbox = Sandbox::enter()?;
        link::limit_packets(&sandbox, self.mtu)?;
        let load = LoadName::Tidewater.load(BROKERS);
        let dir = TempDir::with_prefix_in("bench-", std::path::absolute(&self.data)?)?;
        let shape = Cluster::builder().brokers(BROKERS).disks(load.disks).dir(dir.path());
        let mut cluster = rig::with_settings(shape, &self.settings)?.start()?;
        let link = self.narrow_link(&sandbox, &cluster)?;

        let admin = Admin::new(cluster.bootstrap())?;
        let topic = traffic::topic(&admin, &load, RETENTION)?;
        let timeout = Duration::from_millis(self.request_timeout_ms);
        let mut generator = Generator::new(admin, topic, load, timeout, Team::alone())?;
        let pace = Pace::PerSecond(self.rate_per_broker * f64::from(BROKERS));
        let plan = traffic::plan(pace, self.outage_seconds + self.seconds);
        let plan = Plan { lead_in: 2 * plan.lead_in, ..plan };
        let (tally, ()) = generator.run(plan, |shared| {
            self.black_out(&mut cluster)?;
            self.report_progress(shared, &link, cluster.node(VICTIM))
        })?;
        cluster.finish()?;
        eprintln!("{}", tally.slowest);

        let p99_ms_by_second = Vec::from_iter(tally.seconds.iter().map(|it| it.ack_ms(0.99)));
        Ok(Outcome {
            calm_after_s: calm_after_s(&p99_ms_by_second[self.outage_seconds as usize..]),
            longest_wait_s: Second::sum(&tally.seconds).ack_ms(1.0) / 1e3,
            link_megabytes: link.bytes_carried()? / 1e6,
            acknowledged_megabytes: generator.shared().gigabytes_acknowledged() * 1e3,
            p99_ms_by_second,
        })
    }

    fn narrow_link(&self, sandbox: &Sandbox, cluster: &Cluster) -> Result<Link> {
        let victim = cluster.node(VICTIM);
        let addresses = victim.kafka.iter().chain(self.shared_link.then_some(&victim.peer));
        let ports = addresses.map(|address| Ok(address.parse::<SocketAddr>()?.port()));
        let link = Link::to(sandbox, &ports.collect::<Result<Vec<_>>>()?)?;
        let bytes_per_second = self.link_megabytes_per_second * 1e6;
        link.narrow(bytes_per_second)?;
        link.limit_queue(bytes_per_second * self.queue_ms / 1e3)?;
        Ok(link)
    }

    fn black_out(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.nodes().iter().try_for_each(|node| cluster.send_kill(node.id))?;
        sleep(Duration::from_secs(self.outage_seconds));
        cluster.up()
    }

    fn report_progress(&self, shared: &Shared, link: &Link, victim: &Node) -> Result<()> {
        let megabytes = || -> Result<_> {
            Ok((shared.gigabytes_acknowledged() * 1e3, link.bytes_carried()? / 1e6))
        };
        let (start, mut before) = (Instant::now(), megabytes()?);
        for second in 1..=self.seconds {
            sleep(Duration::from_secs(second).saturating_sub(start.elapsed()));
            let now = megabytes()?;
            let (acknowledged, carried) = (now.0 - before.0, now.1 - before.1);
            let metrics = victim.metrics()?;
            let gauge = |name| metrics.sum(name).unwrap_or(0.0);
            eprintln!(
                "{second} s: {acknowledged:.0} MB acknowledged, {carried:.0} on the link, \
                 to a broker that leads {} partitions and has {} connections",
                gauge("hawser_partitions_led"),
                gauge("hawser_client_connections"),
            );
            before = now;
        }
        Ok(())
    }
}

fn calm_after_s(p99_ms_by_second: &[f64]) -> f64 {
    match p99_ms_by_second.iter().rposition(|&p99_ms| p99_ms > CALM_P99_MS) {
        Some(last) if last + 1 == p99_ms_by_second.len() => f64::INFINITY,
        last => last.map_or(0.0, |last| last as f64 + 1.0),
    }
}
