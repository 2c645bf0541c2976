//! `hawser status`: brokers, disks, under-replicated partitions and moves, and what each waits for.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_model::metadata::{BrokerState, DiskState};
use hawser_protocol::peer::admin::{BrokerStatus, DiskStatus, Status};

use super::transaction;
use crate::remote::{ControllersWait, Target};
use crate::show::{self, table};

/// Brokers take about two seconds to tell a new controller of their gaps.
const LONGEST_SETTLING: Duration = Duration::from_secs(5);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
#[command(
    after_help = "Exit code: 0 healthy, 1 no answer, 2 degraded, 3 some partition takes no writes."
)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// List every disk, not only those that need attention
    #[arg(long)]
    disks: bool,
    /// Refresh the status every second
    #[arg(long, short)]
    watch: bool,
    /// Return only once the cluster is healthy, whatever its mirrors do, or after this long, such as 10m
    #[arg(long, value_name = "TIME", conflicts_with = "watch")]
    wait: Option<humantime::Duration>,
    /// Ask at this HTTP address of a broker, if no Kafka port is open
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
}

#[derive(Clone, Copy)]
enum Health {
    Healthy = 0,
    Degraded = 2,
    Unavailable = 3,
}

pub fn run(Arguments { target, disks, watch, wait, http }: &Arguments) -> Result<ExitCode> {
    let ask = || target.status_via(http.as_deref());
    if !watch {
        let status = match once_healthy(ask, wait.map_or(Duration::ZERO, Duration::from)) {
            Err(error)
                if error.downcast_ref().is_some_and(|ControllersWait(it)| it.has_a_command()) =>
            {
                eprintln!("Unavailable: {error}");
                return Ok(ExitCode::from(Health::Unavailable as u8));
            }
            outcome => outcome?,
        };
        target.print(&status, |status| describe(status, *disks));
        // A rolling restart must not depend on another site.
        let health = if wait.is_some() { health(&status) } else { health_with_mirrors(&status) };
        return Ok(ExitCode::from(health as u8));
    }
    loop {
        match ask() {
            Ok(status) => {
                target.print(&status, |it| CLEAR_SCREEN.to_owned() + &describe(it, *disks))
            }
            Err(error) => eprintln!("{error:#}"),
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

/// Polls until the cluster is healthy or `timeout` has passed, and returns the last status.
fn once_healthy(ask: impl Fn() -> Result<Status>, timeout: Duration) -> Result<Status> {
    let (began, mut last_said) = (Instant::now(), String::new());
    loop {
        let reason = match ask() {
            Ok(status)
                if status.is_provisional
                    && matches!(health(&status), Health::Healthy)
                    && began.elapsed() < timeout.max(LONGEST_SETTLING) =>
            {
                std::thread::sleep(WATCH_INTERVAL / 10);
                continue;
            }
            outcome if began.elapsed() >= timeout => return outcome,
            Ok(status) if matches!(health(&status), Health::Healthy) => return Ok(status),
            Ok(status) => summary(&status).trim_end().replace('\n', ". "),
            Err(error) => format!("{error:#}"),
        };
        if reason != last_said {
            eprintln!("waiting: {reason}");
            last_said = reason;
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

fn health(status: &Status) -> Health {
    let is_well = |broker: &BrokerStatus| {
        broker.state == BrokerState::Live && broker.disks.iter().all(|it| !needs_attention(it))
    };
    if status.totals.offline + status.totals.under_min_isr > 0 {
        Health::Unavailable
    } else if status.totals.under_replicated + status.totals.poorly_spread > 0
        || !status.missing_controllers.is_empty()
        || !status.full_controllers.is_empty()
        || !status.blocked_links.is_empty()
        || !status.brokers_without_keys.is_empty()
        || !status.dead_letter_obstacles.is_empty()
        || status.metadata_wait.is_some()
        || !status.transactions.is_settled()
        || !status.brokers.iter().all(is_well)
    {
        Health::Degraded
    } else {
        Health::Healthy
    }
}

fn health_with_mirrors(status: &Status) -> Health {
    match health(status) {
        Health::Healthy if !status.troubled_mirrors.is_empty() => Health::Degraded,
        own => own,
    }
}

fn mirrors(status: &Status) -> String {
    let rows = status.troubled_mirrors.iter().map(|(name, it)| [name.clone(), it.join("; ")]);
    table(["MIRROR", "TROUBLE (see hawser mirror status)"], rows)
}

fn needs_attention(disk: &DiskStatus) -> bool {
    !matches!(disk.state, DiskState::Online | DiskState::Replaced) || disk.slow.is_some()
}

fn describe(status: &Status, all_disks: bool) -> String {
    let sections = [
        brokers(status),
        disks(status, all_disks),
        under_replicated(status),
        transaction::table(&status.transactions.listed),
        mirrors(status),
        moves(status),
        uploads(status),
        skipped_offsets(status),
        set_aside(status),
    ];
    let sections = sections.into_iter().filter(|table| table.lines().count() > 1);
    std::iter::once(summary(status)).chain(sections).collect::<Vec<_>>().join("\n")
}

fn summary(status: &Status) -> String {
    let totals = status.totals;
    let verdict = match health_with_mirrors(status) {
        Health::Healthy if status.is_provisional => {
            "Healthy so far, but gaps are still being checked"
        }
        Health::Healthy => "Healthy",
        Health::Degraded => "DEGRADED",
        Health::Unavailable => "UNAVAILABLE",
    };
    let topics = show::count(totals.topics, "topic");
    let partitions = show::count(totals.partitions, "partition");
    let mut text = format!("{verdict}: {topics}, {partitions}");
    for (count, what) in [
        (totals.offline, "offline"),
        (totals.under_min_isr, "under min ISR (refusing writes)"),
        (totals.under_replicated, "under-replicated"),
        (totals.unprotected, "unprotected (replication factor 1)"),
        (totals.poorly_spread, "in too few racks"),
        (totals.poorly_spread_on_request, "in too few racks on request"),
        (totals.moving, "moving"),
    ] {
        if count > 0 {
            text += &format!(", {count} {what}");
        }
    }
    status.offline_causes.iter().for_each(|cause| text += &format!("\n{}", cause.text));
    if status.offline_causes.iter().any(|cause| cause.resume.is_some()) {
        text += "\nThose commands trust that no remaining disk was restored from an older image. \
                 If one was, resume with --restored";
    }
    text += &format!("\nController {} is active", status.active_controller);
    if !status.missing_controllers.is_empty() {
        text += &format!("; missing: {}", show::list(&status.missing_controllers));
    }
    if !status.full_controllers.is_empty() {
        text += &format!(
            "\nThe disks of these controllers are full, so nothing can be added to the metadata: {}. \
             Free space on their file systems",
            show::list(&status.full_controllers)
        );
    }
    if !status.blocked_links.is_empty() {
        let links = status.blocked_links.iter().map(|(from, to)| format!("{from} to {to}"));
        text += &format!(
            "\nConnections between these nodes are blocked, and go through a controller: {}. Mend \
             the network before you stop any controller",
            Vec::from_iter(links).join(", ")
        );
    }
    for why in &status.dead_letter_obstacles {
        text += &format!(
            "\nIn {}. They are kept until that is mended",
            hawser_model::text::escape_line(why)
        );
    }
    if !status.brokers_without_keys.is_empty() {
        text += &format!(
            "\nThese brokers have none of the token issuer's keys, and admit no token: {}. Their \
             logs say why. Restart no node until they have them",
            show::list(&status.brokers_without_keys)
        );
    }
    if !status.limited_brokers.is_empty() {
        text += &format!(
            "\nThese brokers were overloaded or slow, and lead less than their shares for now: {}",
            show::list(&status.limited_brokers)
        );
    }
    if status.brokers.iter().flat_map(|it| &it.disks).any(|it| it.state == DiskState::Full) {
        text += "\nA full disk takes no new records. Unless retention or a move frees it, delete topics \
                 or records, free space on its file system, or add a disk";
    }
    for BrokerStatus { id, disks, .. } in &status.brokers {
        let slow = Vec::from_iter(disks.iter().filter_map(|it| Some((&it.path, it.slow?))));
        for (path, slowness) in &slow {
            text += &format!("\n{path} on broker {id} is slow: {slowness}");
        }
        if !slow.is_empty() && slow.len() == disks.len() {
            text += &format!(
                "\nBroker {id} has no other disk, so its CPU or its network may be the cause"
            );
        }
    }
    if let Some(wait) = &status.metadata_wait {
        text += &format!("\nMetadata: {}", wait.text);
    }
    text += &transaction::advice(status);
    text += &super::features::advice(&status.features);
    if totals.poorly_spread > 0 && totals.moving == 0 {
        text += "\nRack spread returns once each rack has a live broker with free space. If \
                 controller.self_heal is off, run `hawser rebalance`";
    }
    for obstacle in &status.move_obstacles {
        text += &format!("\n{}", hawser_model::text::escape_line(obstacle));
    }
    for removal in &status.removals {
        text += &format!(
            "\nBroker {} is being removed, with {} left to rebuild. Keep its disks until then",
            removal.broker,
            show::count(removal.replicas, "replica")
        );
    }
    if !status.other_topic_defaults.is_empty() {
        text += &format!(
            "\nWARNING: The topic defaults in the files of these controllers are not the cluster's, \
             and are ignored: {}. Correct the files, or use `hawser config set topic.KEY=VALUE`.",
            show::list(&status.other_topic_defaults)
        );
    }
    if let Some((broker, failure)) =
        status.uploads.iter().find_map(|(id, it)| Some((id, it.failure.as_ref()?)))
    {
        text += &format!(
            "\nWARNING: Tiered storage has failed on broker {broker} within the last minute: {}",
            failure.escape_debug()
        );
    }
    for warning in status.clocks.warnings() {
        text += &format!("\nWARNING: {warning}");
    }
    text + "\n"
}

fn state(state: impl std::fmt::Debug, draining: bool) -> String {
    format!("{state:?}").to_lowercase() + if draining { ", draining" } else { "" }
}

fn uploads(status: &Status) -> String {
    let rows = status.uploads.iter().map(|(broker, lag)| {
        [
            broker.to_string(),
            show::bytes(lag.uploaded_bytes),
            show::bytes(lag.pending_bytes),
            format!("{} s", lag.overdue.as_secs()),
        ]
    });
    show::table(["BROKER", "UPLOADED", "TO UPLOAD", "UPLOAD LAG"], rows)
}

fn brokers(status: &Status) -> String {
    let rows = status.brokers.iter().map(|broker| {
        let disks = broker.disks.iter().filter(|disk| disk.state != DiskState::Replaced);
        let online = disks.clone().filter(|disk| disk.state == DiskState::Online).count();
        [
            broker.id.to_string(),
            state(broker.state, broker.draining).replace("fenced", "down"),
            broker.address.clone(),
            show::list(&broker.rack),
            format!("{online}/{}", disks.count()),
            broker.replicas.to_string(),
            broker.leaders.to_string(),
            show::bytes(broker.disks.iter().map(|disk| disk.log_bytes).sum()),
        ]
    });
    table(["BROKER", "STATE", "ADDRESS", "RACK", "DISKS", "REPLICAS", "LEADERS", "LOG SIZE"], rows)
}

fn disks(status: &Status, all: bool) -> String {
    let disks = status.brokers.iter().flat_map(|it| it.disks.iter().map(|disk| (it.id, disk)));
    let listed = disks.filter(|(_, disk)| all || disk.draining || needs_attention(disk));
    let rows = listed.map(|(broker, disk)| {
        [
            broker.to_string(),
            disk.path.clone(),
            state(disk.state, disk.draining) + disk.slow.map_or("", |_| ", slow"),
            disk.replicas.to_string(),
            show::bytes(disk.log_bytes),
            show::bytes(disk.free_bytes),
        ]
    });
    table(["BROKER", "DISK", "STATE", "REPLICAS", "LOG SIZE", "FREE"], rows)
}

fn under_replicated(status: &Status) -> String {
    let rows = status.under_replicated.iter().map(|partition| {
        [
            format!("{}-{}", partition.topic, partition.partition),
            show::list(partition.leader),
            format!("{}/{}", partition.in_sync, partition.replicas),
            if partition.writable { "yes" } else { "NO" }.to_owned(),
            partition.waiting_for.join("; "),
        ]
    });
    table(["UNDER-REPLICATED", "LEADER", "ISR", "WRITABLE", "WAITING FOR"], rows)
}

fn moves(status: &Status) -> String {
    let rows = status.moves.iter().map(|moving| {
        let total = show::bytes(moving.done_bytes + moving.remaining_bytes);
        [
            show::partition(&moving.plan),
            state(moving.plan.reason, false),
            show::route(&moving.plan),
            format!("{} of {total}", show::bytes(moving.done_bytes)),
            show::pace(moving),
        ]
    });
    table(["MOVING", "REASON", "BROKERS", "COPIED", "RATE"], rows)
}

fn skipped_offsets(status: &Status) -> String {
    let rows = status.skipped_offsets.iter().map(|skip| {
        [format!("{}-{}", skip.topic, skip.partition), skip.from.to_string(), skip.to.to_string()]
    });
    table(["SKIPPED OFFSETS", "FROM", "RESUMED AT"], rows)
}

fn set_aside(status: &Status) -> String {
    let rows = status.set_aside.iter().map(|records| {
        [
            format!("{}-{}", records.topic, records.partition),
            format!("{} to {}", records.from, records.to - 1),
            records.broker.to_string(),
            records.files.clone(),
        ]
    });
    table(["RECORDS SET ASIDE", "OFFSETS", "BROKER", "FILES"], rows)
}
