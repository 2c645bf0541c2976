//! What can happen at a source. The partition stops and says so, and keeps what it has.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use hawser_harness::{Cluster, PATIENCE, retry_for, run, wait_until};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::InitProducerIdRequest;

use super::{
    catch_up, delete_before, expect_status, mirror_of, pair, position, purge, records, values,
    write,
};
use crate::client::{Connection, open_a_transaction_in};
use crate::shell::{command, feed, numbers, say};
use crate::{complaint_of, one_broker};

#[test]
fn records_that_expired_before_they_were_copied_stop_the_partition_until_it_is_copied_afresh()
-> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "mirror pause old")?;
    write(&source, 10..20)?;
    assert_eq!(delete_before(&source, 15)?, None);
    say(&copy, "mirror resume old")?;

    expect_status(
        &copy,
        "scans-0: stopped at offset 10: the source expired the records before offset 15",
    )?;
    assert!(complaint_of(&mut command(&copy, "mirror promote old")).contains("expired"));
    assert_eq!(values(&copy)?, numbers(0..10));
    // A mirror's threads are told of new metadata only ten times a second.
    let halted = || copy.node(1).metrics().ok()?.sum("hawser_mirror_partitions_halted");
    wait_until("the metric", || halted() == Some(1.0))?;

    say(&copy, "topic delete scans")?;
    catch_up(&copy)?;
    wait_until("the log start offset", || {
        records(&copy, "scans").ok() == records(&source, "scans").ok()
    })?;
    copy.finish().and(source.finish())
}

#[test]
fn a_repartition_topic_goes_on_past_what_its_application_has_purged_with_no_transaction_left_open()
-> Result<()> {
    const TOPIC: &str = "totals-repartition";
    let (source, copy) = pair()?;
    say(&source, &format!("topic create {TOPIC} --partitions 1 --set retention.ms=-1"))?;
    let mut broker = Connection::to(source.bootstrap())?;
    open_a_transaction_in(&mut broker, ("totals", TOPIC), "read")?;
    catch_up(&copy)?;
    say(&copy, "mirror pause old")?;
    // A new producer of that id aborts the transaction, at offset 1.
    let again = InitProducerIdRequest::default()
        .with_transactional_id(Some(StrBytes::from("totals").into()));
    let again = again.with_transaction_timeout_ms(60_000);
    wait_until("the abort", || broker.call(&again, 4).is_ok_and(|it| it.error_code == 0))?;
    feed(&mut command(&source, &format!("produce {TOPIC}")), numbers(2..10))?;
    assert_eq!(purge(&source, TOPIC, 6)?, None);

    say(&copy, "mirror resume old")?;
    catch_up(&copy)?;
    let committed = || say(&copy, &format!("consume {TOPIC} --until end")).ok();
    wait_until("the copy to start where the source does", || committed() == Some(numbers(6..10)))?;
    copy.finish().and(source.finish())
}

#[test]
fn a_topic_that_the_source_deletes_or_re_creates_is_kept_with_its_groups_offsets() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "group reset billing --topic scans --to 7")?;
    catch_up(&copy)?;

    say(&source, "topic delete scans")?;
    expect_status(&copy, "the source has deleted this topic")?;
    say(&source, "topic create scans --partitions 2")?;
    feed(&mut command(&source, "produce scans --partition 0"), numbers(100..130))?;
    say(&source, "group reset billing --topic scans --to 1")?;
    expect_status(&copy, "the source has deleted and re-created this topic")?;

    // Once a later topic has come across, the mirror has looked at this one too.
    say(&source, "topic create bills --partitions 1")?;
    say(&source, "group reset billing --topic bills --to 0")?;
    wait_until("a later offset", || {
        say(&copy, "group describe billing").is_ok_and(|it| it.contains("bills"))
    })?;
    assert_eq!((values(&copy)?, position(&copy, "billing")?), (numbers(0..10), "7".to_owned()));
    copy.finish().and(source.finish())
}

#[test]
fn a_topic_of_this_clusters_own_is_never_written_and_holds_up_the_promotion() -> Result<()> {
    let (source, copy) = (one_broker().start()?, one_broker().start()?);
    say(&source, "topic create scans --partitions 1")?;
    write(&source, 0..10)?;
    say(&copy, "topic create scans --partitions 1")?;

    let own = format!("mirror create old --from {}", copy.bootstrap());
    assert!(complaint_of(&mut command(&copy, &own)).contains("this very cluster"));
    let create = format!("mirror create old --from {}", source.bootstrap());
    assert!(
        complaint_of(&mut command(&copy, &format!("{create} --topics (")))
            .contains("regular expression")
    );
    let misnamed = format!("mirror create a/b --plan --from {}", source.bootstrap());
    assert!(complaint_of(&mut command(&copy, &misnamed)).contains("a name is 1 to 249"));
    assert!(say(&copy, &create)?.contains("scans: not copied"));
    assert!(complaint_of(&mut command(&copy, &create)).contains("already"));
    assert!(
        complaint_of(&mut command(&copy, "mirror promote old"))
            .contains("another topic of that name")
    );
    assert_eq!(values(&copy)?, "");
    copy.finish().and(source.finish())
}

/// Makes the nodes' folders in `to` like those in `from`.
pub(super) fn copy_nodes(cluster: &Cluster, from: &Path, to: &Path) -> Result<()> {
    for disk in cluster.nodes().iter().flat_map(|it| &it.disks) {
        let [from, to] = [from, to].map(|it| it.join(disk.strip_prefix(cluster.dir()).unwrap()));
        _ = std::fs::remove_dir_all(&to);
        std::fs::create_dir_all(&to)?;
        run(Command::new("cp").args(["-a", "--sparse=always", "-T"]).arg(from).arg(to))?;
    }
    Ok(())
}

/// The restored source uses its leader epochs again, and ends at the very offset that the copy does.
#[test]
fn a_source_that_was_restored_from_a_backup_and_written_again_is_not_taken_for_the_same()
-> Result<()> {
    let (mut source, copy) = pair()?;
    let backup = tempfile::tempdir()?;
    source.down()?;
    copy_nodes(&source, source.dir(), backup.path())?;
    source.up()?;
    write(&source, 10..20)?;
    catch_up(&copy)?;

    say(&copy, "mirror pause old")?;
    source.down()?;
    copy_nodes(&source, backup.path(), source.dir())?;
    source.up()?;
    write(&source, 50..60)?;
    say(&copy, "mirror resume old")?;

    assert!(
        complaint_of(&mut command(&copy, "mirror promote old"))
            .contains("the source was truncated")
    );
    assert_eq!(values(&copy)?, numbers(0..20));
    copy.finish().and(source.finish())
}

#[test]
fn another_cluster_at_the_sources_address_is_not_read() -> Result<()> {
    let (mut source, copy) = pair()?;
    source.down()?;
    [1, 1001].into_iter().try_for_each(|id| source.wipe(id))?;
    source.init(1001, &[])?;
    source.up()?;
    say(&source, "topic create bills --partitions 1")?;

    expect_status(&copy, "following the source's topics: the broker at")?;
    assert!(!say(&copy, "topic list")?.contains("bills") && values(&copy)? == numbers(0..10));
    copy.finish().and(source.finish())
}

pub(super) const COMPACTED: &str = "topic create scans --partitions 1 --set cleanup.policy=compact --set segment.ms=100 \
                         --set min.cleanable.dirty.ratio=0 --set max.compaction.lag.ms=100";

/// Writes these lines, and then others until the log has no record of which `is_unwanted` holds.
pub(super) fn write_until_compacted(
    source: &Cluster,
    lines: &str,
    is_unwanted: impl Fn(&str) -> bool,
) -> Result<()> {
    let write = |lines| feed(&mut command(source, "produce scans --key-separator ="), lines);
    write(lines)?;
    retry_for(PATIENCE, || {
        write("filler=1\n")?;
        anyhow::ensure!(
            !records(source, "scans")?.iter().any(|it| is_unwanted(it)),
            "it is not compacted"
        );
        Ok(())
    })
}

#[test]
fn holes_are_copied_as_holes_but_not_by_a_mirror_that_may_have_missed_a_tombstone() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, COMPACTED)?;
    feed(&mut command(&source, "produce scans --key-separator ="), "a=old\n")?;
    write_until_compacted(&source, "b=old\nc=kept\na=new\nb=new\n", |it| it.ends_with("old"))?;
    let mut copy = mirror_of(&source)?;
    let keyed = |cluster| {
        Result::<_>::Ok(Vec::from_iter(
            records(cluster, "scans")?.into_iter().filter(|it| !it.contains("filler")),
        ))
    };
    assert_eq!(keyed(&copy)?, keyed(&source)?);

    say(&source, "topic settings scans --set delete.retention.ms=200")?;
    let settings = |cluster| say(cluster, "topic settings scans").ok();
    wait_until("the configs", || settings(&copy) == settings(&source))?;
    say(&copy, "mirror pause old")?;
    write_until_compacted(&source, "c\n", |it| it.contains("/c/"))?;
    say(&copy, "mirror resume old")?;

    expect_status(&copy, "may have compacted away tombstones")?;

    // Neither a longer retention nor a new start brings that tombstone back.
    say(&source, "topic settings scans --set delete.retention.ms=86400000")?;
    wait_until("the configs", || settings(&copy) == settings(&source))?;
    copy.kill(1)?;
    copy.restart(1)?;
    say(&copy, "mirror resume old")?;
    assert!(complaint_of(&mut command(&copy, "mirror promote old")).contains("tombstones"));
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_keeps_its_offsets_and_configs_when_its_source_goes_back_to_a_backup() -> Result<()> {
    let (mut source, copy) = pair()?;
    let backup = tempfile::tempdir()?;
    say(&source, "group reset billing --topic scans --to 2")?;
    source.down().and_then(|()| copy_nodes(&source, source.dir(), backup.path()))?;
    // Each start takes a leader epoch, and a source in an earlier one is given time before the copy halts.
    (0..3).try_for_each(|_| {
        source.up().and_then(|()| write(&source, 10..20)).and_then(|()| source.down())
    })?;
    source
        .up()
        .and_then(|()| say(&source, "topic settings scans --set retention.ms=77777777777"))?;
    for group in ["billing", "audit"] {
        say(&source, &format!("group reset {group} --topic scans --to 15"))?;
    }
    catch_up(&copy)?;

    source.down().and_then(|()| copy_nodes(&source, backup.path(), source.dir()))?;
    source.up().and_then(|()| expect_status(&copy, "the source was truncated"))?;
    say(&copy, "mirror promote old --force")?;

    assert!(say(&copy, "topic settings scans")?.contains("77777777777"));
    assert_eq!([position(&copy, "billing")?, position(&copy, "audit")?], ["15", "15"]);
    copy.finish().and(source.finish())
}

/// Waits until the broker has lost sight of the source. Its threads can outlive a deletion that the same mirror's
/// creation follows within 100 ms, and then rightly keep what they know.
fn end_mirror(copy: &Cluster) -> Result<()> {
    let is_running = || copy.node(1).metrics().map(|it| it.sum("hawser_mirror_troubles").is_some());
    assert!(is_running()?);
    say(copy, "mirror delete old")?;
    wait_until("the mirror's end", || is_running().is_ok_and(|it| !it))
}

#[test]
fn a_longer_retention_reaches_the_copy_while_a_partition_is_offline() -> Result<()> {
    let source = Cluster::builder().controllers(1).start()?;
    say(&source, "topic create scans --partitions 3 --replication-factor 1")?;
    let copy = mirror_of(&source)?;
    end_mirror(&copy).and_then(|()| source.kill(3))?;
    say(&source, "topic settings scans --set retention.ms=77777777777")?;

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;

    wait_until("the retention", || {
        say(&copy, "topic settings scans").is_ok_and(|it| it.contains("77777777777"))
    })?;
    copy.finish().and(source.finish())
}

#[test]
fn a_quiet_topic_keeps_its_offsets_and_configs_when_its_source_goes_back_to_a_backup() -> Result<()>
{
    let (mut source, copy) = pair()?;
    let backup = tempfile::tempdir()?;
    say(&source, "topic create busy --partitions 1")?;
    say(&source, "group reset billing --topic scans --to 2")?;
    source.down().and_then(|()| copy_nodes(&source, source.dir(), backup.path()))?;
    source.up().and_then(|()| feed(&mut command(&source, "produce busy"), "lost\n"))?;
    say(&source, "topic settings scans --set retention.ms=77777777777")?;
    for group in ["billing", "audit"] {
        say(&source, &format!("group reset {group} --topic scans --to 7"))?;
    }
    catch_up(&copy)?;

    source.down().and_then(|()| copy_nodes(&source, backup.path(), source.dir()))?;
    source.up().and_then(|()| expect_status(&copy, "the source was truncated"))?;
    say(&source, "topic settings scans --set max.message.bytes=55555")?;
    // A deletion takes two looks.
    for group in ["later", "latest"] {
        say(&source, &format!("group reset {group} --topic scans --to 1"))?;
        wait_until(group, || say(&copy, "group list").is_ok_and(|it| it.contains(group)))?;
    }
    let settings = || say(&copy, "topic settings scans");
    wait_until("a harmless config", || settings().is_ok_and(|it| it.contains("55555")))?;
    say(&copy, "mirror promote old --force")?;

    assert_eq!([position(&copy, "billing")?, position(&copy, "audit")?], ["7", "7"]);
    assert!(settings()?.contains("77777777777"));
    copy.finish().and(source.finish())
}

#[test]
fn the_end_of_compaction_reaches_the_copy_while_a_partition_is_offline() -> Result<()> {
    let mut source = Cluster::builder().controllers(1).start()?;
    say(
        &source,
        "topic create scans --partitions 3 --replication-factor 1 --set cleanup.policy=compact",
    )?;
    for index in 0..3 {
        feed(&mut command(&source, &format!("produce scans --key a --partition {index}")), "1\n")?;
    }
    let copy = mirror_of(&source)?;
    end_mirror(&copy).and_then(|()| source.kill(3))?;
    say(&source, "topic settings scans --set cleanup.policy=delete")?;

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;

    let settings = || say(&copy, "topic settings scans");
    wait_until("the policy", || settings().is_ok_and(|it| !it.contains(" compact ")))?;
    expect_status(&copy, "configs that keep more than the source's")?;
    source.restart(3).and_then(|()| catch_up(&copy))?;
    let words = Vec::from_iter(settings()?.split_whitespace()).join(" ");
    assert!(words.contains(" retention.ms 604800000"), "{words}");
    copy.finish().and(source.finish())
}
