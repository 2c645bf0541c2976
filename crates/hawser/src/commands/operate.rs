//! The commands that move replicas: each can show its plan, and follows its moves to the end.

mod plan;
mod progress;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_model::metadata::{BrokerState, DiskState, Uploaded};
use hawser_model::{DiskId, FeatureLevel, NodeId, PartitionId};
use hawser_node::api;
use hawser_protocol::peer::admin::{DiskStatus, MoveStatus, Operation, Place, Plan, Status};

use crate::remote::{self, Resource, Target};
use crate::show;

/// A removal is reported as unfinished once all that is left of it has been held up for this long.
const LONGEST_HOLDUP: Duration = Duration::from_secs(10);
/// A broker reads the head of each of a partition's objects for its answer.
const STORE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Reassign a partition's replicas to other brokers, or move one replica to another disk
    Move(Move),
    /// Move every replica off some brokers, or off one broker's disk, dead or alive
    Drain(Drain),
    /// Even out the traffic, the space and each topic over the brokers and their disks
    Rebalance(OperationOptions),
    /// Unregister a stopped broker, and wait until its replicas have been rebuilt elsewhere
    RemoveBroker {
        broker: u32,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Declare a failed or missing disk gone for good, so that no election waits for it
    RemoveDisk {
        broker: u32,
        /// The disk's path, or the end of it
        disk: String,
        #[command(flatten)]
        options: OperationOptions,
    },
    /// Count the last outage, as the nodes' clocks measure it, toward retention and expiry
    TrustClocks(OperationOptions),
    /// Hold an unclean leader election, giving up the acknowledged records that the leader lacks
    ElectUnclean {
        topic: String,
        partition: u32,
        // Brings an offline partition back from what is left of it. The gain has no figure. It is
        // off by default because acknowledged records are given up. Give it once the replicas that
        // have them are gone for good. See journal/last-replica.md.
        /// Give up what this command has said, when run without this flag, would be lost
        #[arg(long)]
        accept_loss: bool,
        /// Do not look in the object store for uploads that restored controllers have forgotten
        #[arg(long)]
        skip_store: bool,
        #[command(flatten)]
        options: OperationOptions,
    },
}

#[derive(clap::Args)]
pub struct OperationOptions {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    pace: Pace,
}

#[derive(clap::Args)]
pub struct Pace {
    /// Show what would be done, and do nothing
    #[arg(long)]
    plan: bool,
    /// Return at once; `hawser status` shows the progress
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("where").required(true).args(["to", "disk", "cancel"]))]
pub struct Move {
    topic: String,
    partition: u32,
    /// The brokers that are to hold the partition's replicas, preferred leader first
    #[arg(long, value_delimiter = ',', value_name = "BROKER")]
    to: Vec<u32>,
    /// Let --to change the partition's replication factor
    #[arg(long, requires = "to")]
    change_replication_factor: bool,
    /// The broker whose replica is to change disks
    #[arg(long, requires = "disk")]
    broker: Option<u32>,
    /// That broker's disk, by its path or the end of it
    #[arg(long, requires = "broker")]
    disk: Option<String>,
    /// Cancel the partition's reassignment that is in progress
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    options: OperationOptions,
}

#[derive(clap::Args)]
pub struct Drain {
    /// Name all that are to leave at once, so that no replica moves from one of them to another
    #[arg(required = true, value_delimiter = ',', value_name = "BROKER")]
    brokers: Vec<u32>,
    /// Only this disk of one broker, by its path or the end of it
    #[arg(long)]
    disk: Option<String>,
    /// Cancel the drain, and let replicas be placed on the broker or disk again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    options: OperationOptions,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Move(arguments) => move_partition(&arguments),
        Command::Drain(arguments) => drain(&arguments),
        Command::Rebalance(options) => options.carry_out(
            Operation::Rebalance,
            |_| true,
            |status| !status.rebalancing && status.totals.moving == 0,
        ),
        Command::RemoveBroker { broker, options } => remove_broker(NodeId::new(broker), &options),
        Command::RemoveDisk { broker, disk, options } => {
            let broker = NodeId::new(broker);
            let disks = choose_disks_to_remove(&disks_of(&options.target, broker)?, broker, &disk)?;
            let remove = |disk| options.begin(Operation::RemoveDisk(Place { broker, disk }));
            disks.into_iter().try_for_each(remove)
        }
        Command::TrustClocks(options) => options.begin(Operation::TrustClocks),
        Command::ElectUnclean { topic, partition, accept_loss, skip_store, mut options } => {
            let partition = options.target.partition(&topic, partition)?;
            let later = if skip_store {
                Ok(None)
            } else {
                later_uploads(&options.target, &topic, partition)
            };
            let later = later.context(
                "nothing was done, since uploaded records might be lost; --skip-store accepts that",
            )?;
            let operation = later.map_or(Operation::ElectUnclean(partition), |later| {
                Operation::ElectUncleanWith { partition, later }
            });
            let is_as_asked = options.pace.plan || accept_loss;
            options.pace.plan |= !accept_loss;
            options.begin(operation)?;
            ensure!(is_as_asked, "nothing was done; add --accept-loss to go ahead");
            Ok(())
        }
    }
}

/// What the object store has of an offline partition, if that is more than the controllers know of.
fn later_uploads(target: &Target, topic: &str, id: PartitionId) -> Result<Option<Box<Uploaded>>> {
    let tiered =
        target.with_any_broker(|it| it.setting(Resource::Topic, topic, "remote.storage.enable"))?;
    // The user may have no right to read the config.
    if tiered.as_deref() == Some("false") {
        return Ok(None);
    }
    let path = api::filled(api::LATER_UPLOADS, &[&id.topic.get(), &id.index]);
    target.get(&target.any_http_port()?, &path, STORE_TIMEOUT)
}

fn move_partition(arguments: &Move) -> Result<()> {
    let target = &arguments.options.target;
    let partition = target.partition(&arguments.topic, arguments.partition)?;
    let operation = if let Some((broker, path)) =
        arguments.broker.map(NodeId::new).zip(arguments.disk.as_ref())
    {
        Operation::MoveToDisk {
            partition,
            to: Place { broker, disk: find_disk(target, broker, path)? },
        }
    } else if arguments.cancel {
        Operation::Cancel(partition)
    } else {
        let brokers = arguments.to.iter().copied().map(NodeId::new).collect();
        Operation::Reassign {
            partition,
            brokers,
            may_change_replication_factor: arguments.change_replication_factor,
        }
    };
    let is_ours = |it: &MoveStatus| {
        it.plan.topic == arguments.topic && it.plan.partition == arguments.partition
    };
    arguments.options.carry_out(operation, is_ours, |status| {
        // The controller truncates a long list of moves, and this one may be in the missing part.
        status.moves.len() == status.totals.moving as usize && !status.moves.iter().any(is_ours)
    })
}

fn drain(arguments: &Drain) -> Result<()> {
    let (options, brokers) = (
        &arguments.options,
        BTreeSet::from_iter(arguments.brokers.iter().copied().map(NodeId::new)),
    );
    let first = *brokers.first().expect("one is required");
    ensure!(brokers.len() == 1 || arguments.disk.is_none(), "--disk goes with a single broker");
    let disk =
        arguments.disk.as_ref().map(|path| find_disk(&options.target, first, path)).transpose()?;
    if arguments.undo {
        return brokers
            .into_iter()
            .try_for_each(|broker| options.begin(Operation::Undrain { broker, disk }));
    }
    let operation = match brokers.len() {
        1 => Operation::Drain { broker: first, disk },
        _ => Operation::DrainBrokers(brokers.clone()),
    };
    let is_drained =
        |place: Place| brokers.contains(&place.broker) && disk.is_none_or(|it| it == place.disk);
    let is_ours = |moving: &MoveStatus| moving.plan.leaving.iter().copied().any(is_drained);
    options.carry_out(operation, is_ours, |status| {
        has_drain_ended(&occupied_disks(&brokers, disk, status))
    })
}

fn has_drain_ended(occupied: &[&DiskStatus]) -> bool {
    occupied.is_empty() || occupied.iter().any(|it| !it.draining)
}

/// Those of the brokers' disks that have replicas, or `only` one of them.
fn occupied_disks<'a>(
    brokers: &BTreeSet<NodeId>,
    only: Option<DiskId>,
    status: &'a Status,
) -> Vec<&'a DiskStatus> {
    let named = status.brokers.iter().filter(|it| brokers.contains(&it.id));
    let disks = named.flat_map(|it| &it.disks).filter(|it| only.is_none_or(|only| it.id == only));
    disks.filter(|it| it.replicas > 0).collect()
}

fn confirm_drained(
    brokers: &BTreeSet<NodeId>,
    disk: Option<DiskId>,
    status: &Status,
) -> Result<()> {
    let left: u32 = occupied_disks(brokers, disk, status).iter().map(|it| it.replicas).sum();
    ensure!(left == 0, "the drain was cancelled, with {} left", show::count(left, "replica"));
    match brokers.iter().find(|&&id| status.brokers.iter().all(|it| it.id != id)) {
        Some(broker) => bail!(
            "broker {broker} has been removed, so its replicas may not have moved; see `hawser status`"
        ),
        None => Ok(()),
    }
}

/// `hawser topic replicate`.
pub fn replicate(target: Target, name: &str, factor: u16, pace: Pace) -> Result<()> {
    let topic = remote::id_of(&target.topic(name)?);
    let is_ours = |it: &MoveStatus| it.plan.topic == name;
    let operation = Operation::SetReplicationFactor { topic, factor };
    OperationOptions { target, pace }.carry_out(operation, is_ours, |status| {
        // The controller truncates a long list of moves.
        status.moves.len() == status.totals.moving as usize && !status.moves.iter().any(is_ours)
    })
}

fn remove_broker(broker: NodeId, options: &OperationOptions) -> Result<()> {
    let under_way_at = Cell::new(Instant::now());
    let is_ours = |it: &MoveStatus| it.plan.leaving.iter().any(|place| place.broker == broker);
    options.carry_out(Operation::RemoveBroker(broker), is_ours, |status| {
        let Some(left) = status.removals.iter().find(|it| it.broker == broker) else { return true };
        if left.held_up < left.replicas {
            under_way_at.set(Instant::now());
        }
        under_way_at.get().elapsed() > LONGEST_HOLDUP
    })
}

fn confirm_removal(broker: NodeId, status: &Status) -> Result<()> {
    if let Some(left) = status.removals.iter().find(|it| it.broker == broker) {
        bail!(
            "broker {broker} is unregistered, but {} of it cannot be rebuilt yet, so keep its disks. \
             The removal goes on by itself, and `hawser status` says what it waits for",
            show::count(left.replicas, "replica")
        );
    }
    ensure!(
        status.brokers.iter().all(|it| it.id != broker),
        "broker {broker} has registered again"
    );
    Ok(())
}

fn find_disk(target: &Target, broker: NodeId, path: &str) -> Result<DiskId> {
    choose_disk_to_use(&disks_of(target, broker)?, broker, path)
}

fn disks_of(target: &Target, broker: NodeId) -> Result<Vec<DiskStatus>> {
    let found = target.status()?.brokers.into_iter().find(|it| it.id == broker);
    Ok(found.with_context(|| format!("there is no broker {broker}"))?.disks)
}

/// For a move or a drain, a path means the disk that is there now, and not its predecessor.
fn choose_disk_to_use(disks: &[DiskStatus], broker: NodeId, path: &str) -> Result<DiskId> {
    let is_predecessor = |disk: &DiskStatus| {
        !disk.state.is_in_use()
            && disks.iter().any(|it| it.state.is_in_use() && it.path == disk.path)
    };
    choose_disk(
        &Vec::from_iter(disks.iter().filter(|it| !is_predecessor(it)).cloned()),
        broker,
        path,
    )
}

/// If several disks have been at one path, and nothing works there now, all of them are meant.
fn choose_disks_to_remove(disks: &[DiskStatus], broker: NodeId, path: &str) -> Result<Vec<DiskId>> {
    // The status lists a replaced disk only while replicas wait for it. Its successor cannot be meant.
    let there = Vec::from_iter(disks.iter().filter(|it| Path::new(&it.path).ends_with(path)));
    let (replaced, others): (Vec<&DiskStatus>, Vec<_>) =
        there.iter().partition(|it| it.state == DiskState::Replaced);
    if let [only] = replaced[..]
        && others.iter().all(|it| it.state.is_in_use() && it.path == only.path)
    {
        return Ok(vec![only.id]);
    }
    let listed = disks.iter().filter(|it| it.state != DiskState::Replaced);
    let matching = Vec::from_iter(listed.filter(|it| Path::new(&it.path).ends_with(path)));
    let is_missing_there = |it: &&DiskStatus| !it.state.is_in_use() && it.path == matching[0].path;
    if matching.len() > 1 && matching.iter().all(is_missing_there) {
        return Ok(matching.iter().map(|it| it.id).collect());
    }
    Ok(vec![choose_disk_to_remove(disks, broker, path)?])
}

/// Recovered metadata can list a disk beside its successor, at the same path. The one in use cannot be
/// meant. An ending that fits two different paths is still refused.
fn choose_disk_to_remove(disks: &[DiskStatus], broker: NodeId, path: &str) -> Result<DiskId> {
    let is_missing = |it: &&DiskStatus| matches!(it.state, DiskState::Absent | DiskState::Failed);
    let is_successor = |disk: &DiskStatus| {
        disk.state.is_in_use() && disks.iter().filter(is_missing).any(|it| it.path == disk.path)
    };
    choose_disk(&Vec::from_iter(disks.iter().filter(|it| !is_successor(it)).cloned()), broker, path)
}

fn choose_disk(disks: &[DiskStatus], broker: NodeId, path: &str) -> Result<DiskId> {
    let mut matching = disks
        .iter()
        .filter(|disk| disk.state != DiskState::Replaced && Path::new(&disk.path).ends_with(path));
    match (matching.next(), matching.next()) {
        // Real ids are random, and the status numbers the disks that have none from 0.
        (Some(disk), None) if disk.id < DiskId::new(disks.len() as u64) => bail!(
            "{} has never been opened, so it holds nothing. To do without it, take it out of broker \
             {broker}'s `disks`, and restart that broker",
            disk.path
        ),
        (Some(disk), None) => Ok(disk.id),
        _ => bail!(
            "name one of broker {broker}'s disks: {}",
            show::list(disks.iter().map(|it| &it.path))
        ),
    }
}

impl OperationOptions {
    fn begin(&self, operation: Operation) -> Result<()> {
        self.submit(operation).map(drop)
    }

    fn submit(&self, operation: Operation) -> Result<Plan> {
        // A controller of an earlier release would not be sent it, and the command would time out.
        if hawser_format::check(&operation, FeatureLevel::OLDEST).is_err() {
            hawser_format::check(&operation, self.target.status()?.features.level)
                .map_err(|too_new| anyhow!("{too_new}; see `hawser features upgrade`"))?;
        }
        let plan = self.target.operate(operation, self.pace.plan)?;
        self.target.print(&plan, |it| plan::describe(it, self.pace.plan));
        Ok(plan)
    }

    fn carry_out(
        &self,
        operation: Operation,
        is_ours: impl Fn(&MoveStatus) -> bool,
        have_ended: impl Fn(&Status) -> bool,
    ) -> Result<()> {
        let plan = self.submit(operation.clone())?;
        if self.pace.plan || self.pace.no_wait {
            return Ok(());
        }
        progress::follow(&self.target, is_ours, have_ended, || match operation {
            Operation::Reassign { .. }
            | Operation::MoveToDisk { .. }
            | Operation::SetReplicationFactor { .. } => self.confirm_arrival(operation),
            Operation::RemoveBroker(broker) => confirm_removal(broker, &self.target.status()?),
            Operation::Rebalance => confirm_targets(&plan, &self.target.status()?),
            Operation::Drain { broker, disk } => {
                confirm_drained(&[broker].into(), disk, &self.target.status()?)
            }
            Operation::DrainBrokers(brokers) => {
                confirm_drained(&brokers, None, &self.target.status()?)
            }
            _ => Ok(()),
        })
    }

    /// A move also ends when it is cancelled, or when a repair replaces its target. It has arrived
    /// only if asking for it again would move nothing.
    fn confirm_arrival(&self, operation: Operation) -> Result<()> {
        let plan = self.target.operate(operation, true);
        let plan = plan.context("the move has ended, and may not have reached its target")?;
        ensure!(
            plan.moves.is_empty(),
            "the move was cancelled or given up, and did not reach its target; \
             `hawser topic describe` shows where the replicas are"
        );
        Ok(())
    }
}

/// A rebalance goes on until the disks that are in service are even. So it has done what it planned,
/// or as well, unless one of its targets has left service.
fn confirm_targets(plan: &Plan, status: &Status) -> Result<()> {
    let live = status.brokers.iter().filter(|it| it.state == BrokerState::Live && !it.draining);
    let disks = live.flat_map(|it| &it.disks).filter(|it| it.state.is_in_use() && !it.draining);
    let in_service = BTreeSet::from_iter(disks.map(|it| it.id));
    let mut targets = plan.moves.iter().flat_map(|it| &it.joining);
    match targets.find(|it| !in_service.contains(&it.disk)) {
        Some(Place { broker, .. }) => bail!(
            "broker {broker} or one of its disks has left service, so the moves to it may not have \
             arrived; see `hawser status`, and rebalance again once it is back"
        ),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use DiskState::{Absent, Online};

    use super::*;

    /// The position of the disk that `remove-disk` would name.
    fn removed(disks: &[(&str, DiskState)], path: &str) -> Option<usize> {
        chosen(choose_disk_to_remove, disks, path)
    }

    fn listed(disks: &[(&str, DiskState)]) -> Vec<DiskStatus> {
        Vec::from_iter(disks.iter().zip(100..).map(|(&(path, state), id)| DiskStatus {
            id: DiskId::new(id),
            path: path.to_owned(),
            state,
            draining: false,
            replicas: 0,
            log_bytes: 0,
            total_bytes: 0,
            free_bytes: 0,
            slow: None,
        }))
    }

    fn chosen(
        choose: fn(&[DiskStatus], NodeId, &str) -> Result<DiskId>,
        disks: &[(&str, DiskState)],
        path: &str,
    ) -> Option<usize> {
        let disks = listed(disks);
        let chosen = choose(&disks, NodeId::new(4), path).ok()?;
        disks.iter().position(|it| it.id == chosen)
    }

    #[test]
    fn of_two_disks_at_one_path_the_one_that_is_not_in_use_is_removed() {
        let disks = [("/a", Online), ("/a", Absent), ("/b", Absent), ("/b", Online)];
        assert_eq!([removed(&disks, "/a"), removed(&disks, "b")], [Some(1), Some(2)]);
    }

    #[test]
    fn of_two_disks_at_one_path_the_one_in_use_is_drained_or_moved_to() {
        let disks = [("/a/disk", Absent), ("/a/disk", Online), ("/b/disk", Absent)];
        let used = |path| chosen(choose_disk_to_use, &disks, path);
        assert_eq!([used("/a/disk"), used("/b/disk"), used("disk")], [Some(1), Some(2), None]);
        assert_eq!(chosen(choose_disk, &disks, "/a/disk"), None);
    }

    #[test]
    fn all_the_disks_that_are_missing_at_one_path_are_removed_if_none_works_there() {
        let count = |disks| {
            choose_disks_to_remove(&listed(disks), NodeId::new(4), "disk").map_or(0, |it| it.len())
        };
        assert_eq!(count(&[("/a/disk", Absent), ("/a/disk", Absent)]), 2);
        assert_eq!(count(&[("/a/disk", Absent), ("/b/disk", Absent)]), 0);
        assert_eq!(count(&[("/a/disk", Absent), ("/a/disk", Absent), ("/a/disk", Online)]), 0);
    }

    #[test]
    fn a_disk_that_an_empty_one_has_replaced_is_removed_and_not_its_successor() {
        let removed =
            |disks: &[_]| choose_disks_to_remove(&listed(disks), NodeId::new(4), "disk").ok();
        let (replaced, online) = (("/a/disk", DiskState::Replaced), ("/a/disk", Online));
        assert_eq!(removed(&[online, replaced][..]), Some(vec![DiskId::new(101)]));
        assert_eq!(removed(&[online, replaced, ("/b/disk", Absent)][..]), None);
    }

    #[test]
    fn a_drain_has_ended_once_its_disks_are_empty_or_no_longer_draining() {
        let undrained = DiskStatus { replicas: 3, ..listed(&[("/a", Online)]).remove(0) };
        let draining = DiskStatus { draining: true, ..undrained.clone() };
        assert!(has_drain_ended(&[]) && has_drain_ended(&[&draining, &undrained]));
        assert!(!has_drain_ended(&[&draining]));
    }

    #[test]
    fn no_disk_is_removed_on_a_guess() {
        assert_eq!(removed(&[("/a/disk", Online), ("/b/disk", Absent)], "disk"), None);
        assert_eq!(removed(&[("/a", Absent), ("/a", Absent), ("/a", Online)], "/a"), None);
    }
}
