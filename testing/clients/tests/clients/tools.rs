//! Kafka's own command-line tools, and kcat's lookups.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_clients::*;

/// An operator's shell beside a cluster with the topic `scans`.
struct Shell(Subject);

impl Shell {
    fn new(partitions: i32) -> Result<Self> {
        let cluster = Subject::start(3)?;
        cluster.admin().create_topic("scans", partitions)?;
        Ok(Self(cluster))
    }

    /// With one partition that holds the records 0, 1, 2 and so on.
    fn with_records(count: usize) -> Result<Self> {
        let shell = Self::new(1)?;
        shell.pipe(&numbers(0..count), "ConsoleProducer --topic scans")?;
        Ok(shell)
    }

    /// Runs a line that begins with a tool's class, and returns its output with single spaces.
    fn pipe(&self, input: &str, line: &str) -> Result<String> {
        let mut words = line.split_whitespace();
        let mut command = match words.next().unwrap_or_default() {
            "kcat" => hawser_stock::kcat()?,
            class => tool(&format!("org.apache.kafka.tools.{class}"))?,
        };
        let option = if line.starts_with("kcat") { "-b" } else { "--bootstrap-server" };
        let output = Program::run(command.args([option, &self.0.bootstrap()]).args(words), input)?;
        Ok(output.split_whitespace().collect::<Vec<_>>().join(" "))
    }

    fn run(&self, line: &str) -> Result<String> {
        self.pipe("", line)
    }

    /// Runs it once, and looks for `wanted` in its output.
    fn expect(&self, line: &str, wanted: &str) -> Result<()> {
        let output = self.run(line)?;
        ensure!(output.contains(wanted), "`{line}` printed `{output}`, without `{wanted}`");
        Ok(())
    }

    /// For a question that may reach a broker before the news does.
    fn eventually(&self, line: &str, wanted: &str) -> Result<()> {
        retry(|| self.expect(line, wanted))
    }
}

fn numbers(range: std::ops::Range<usize>) -> String {
    range.map(|number| format!("{number}\n")).collect()
}

#[test]
fn topics() -> Result<()> {
    let shell = Shell::new(1)?;
    let topics = |options: &str| format!("TopicCommand {options}");
    let create = "--create --topic trucks --partitions 2 --config retention.ms=86400000";
    shell.expect(&topics(create), "Created topic trucks.")?;
    shell.eventually(&topics("--describe --topic trucks"), "retention.ms=86400000")?;
    assert!(shell.run(&topics(create)).is_err_and(|it| it.to_string().contains("already exists")));

    shell.run(&topics("--alter --topic trucks --partitions 5"))?;
    shell.eventually(&topics("--describe --topic trucks"), "Count: 5 ReplicationFactor: 3")?;
    shell.eventually(&topics("--list"), "scans trucks")?;

    shell.run(&topics("--delete --topic trucks"))?;
    retry(|| {
        ensure!(shell.run(&topics("--list --exclude-internal"))? == "scans");
        Ok(())
    })?;
    shell.0.finish()
}

#[test]
fn configs() -> Result<()> {
    let shell = Shell::new(1)?;
    let configs = |options: &str| format!("ConfigCommand {options}");
    shell.run(&configs("--topic scans --alter --add-config max.message.bytes=2000"))?;
    shell.eventually(&configs("--topic scans --describe"), "max.message.bytes=2000")?;
    retry(|| {
        ensure!(shell.pipe(&"x".repeat(3000), "kcat -P -t scans").is_err(), "it is not honoured");
        Ok(())
    })?;

    shell.run(&configs("--topic scans --alter --delete-config max.message.bytes"))?;
    retry(|| shell.pipe(&"x".repeat(3000), "kcat -P -t scans"))?;
    assert!(shell.run(&configs("--topic scans --alter --add-config retention.ms=soon")).is_err());
    shell.expect(&configs("--broker 1 --describe --all"), "auto.create.topics.enable=true")?;
    shell.0.finish()
}

#[test]
fn configs_of_the_cluster_and_of_loggers() -> Result<()> {
    let shell = Shell::new(1)?;
    let configs = |options: &str| format!("ConfigCommand {options}");
    let all = |options: &str| configs(&format!("--entity-type brokers --entity-default {options}"));
    shell.run(&all("--alter --add-config log.retention.ms=3600000,max.connections=5000"))?;
    shell.eventually(&all("--describe"), "log.retention.ms=3600000")?;
    shell.eventually(&configs("--topic scans --describe --all"), " retention.ms=3600000")?;
    shell.eventually(&configs("--broker 2 --describe --all"), " num.partitions=1 ")?;
    assert!(shell.run(&all("--alter --add-config log.retention.ms=soon")).is_err());
    shell.run(&all("--alter --delete-config log.retention.ms"))?;
    shell.eventually(&configs("--topic scans --describe --all"), " retention.ms=604800000")?;

    shell.run(&configs("--broker-logger 1 --alter --add-config root=DEBUG"))?;
    shell.eventually(&configs("--broker-logger 1 --describe"), "root=DEBUG")?;
    shell.0.finish()
}

#[test]
fn configs_of_groups() -> Result<()> {
    let shell = Shell::new(1)?;
    let groups = |options: &str| format!("ConfigCommand --entity-type groups {options}");
    let alter =
        |options: &str| shell.run(&groups(&format!("--entity-name billing --alter {options}")));
    let session = "consumer.session.timeout.ms=50000";
    alter(&format!("--add-config {session}"))?;
    // The group has no members, so only ListConfigResources knows of it.
    shell.eventually(&groups("--describe"), &format!("billing are: {session}"))?;
    assert!(alter("--add-config consumer.heartbeat.interval.ms=60000").is_err());

    alter(
        "--delete-config consumer.session.timeout.ms --add-config consumer.heartbeat.interval.ms=6000",
    )?;
    let describe = groups("--entity-name billing --describe --all");
    shell.eventually(&describe, "consumer.session.timeout.ms=45000")?;
    shell.0.finish()
}

#[test]
fn metadata_quorum() -> Result<()> {
    let mut shell = Shell(Subject::hawser(3)?);
    let leader = |shell: &Shell| -> Result<u32> {
        let status = shell.run("MetadataQuorumCommand describe --status")?;
        let (voters, observers) = status.split_once("CurrentObservers").unwrap_or_default();
        ensure!(voters.matches("CONTROLLER://127.0.0.1:").count() == 3, "{status}");
        ensure!(observers.matches(r#""id""#).count() == 3, "{status}");
        Ok(status.split(' ').skip_while(|it| *it != "LeaderId:").nth(1).unwrap_or("").parse()?)
    };
    let first = retry(|| leader(&shell))?;
    shell.0.kill(first)?;
    assert_ne!(retry(|| leader(&shell))?, first);
    let unknown_end = format!("{first} AAAAAAAAAAAAAAAAAAAAAA -1 ");
    shell.eventually("MetadataQuorumCommand describe --replication", &unknown_end)?;
    shell.0.finish()
}

#[test]
fn reading_by_offset_and_by_time() -> Result<()> {
    let shell = Shell::with_records(10)?;
    shell.pipe(&numbers(10..20), "kcat -P -t scans")?;
    let time = shell.run("kcat -C -t scans -o 10 -c 1 -f %T")?;

    assert_eq!(shell.run("kcat -C -t scans -o 17 -e")?, "17 18 19");
    assert_eq!(shell.run("kcat -C -t scans -o -2 -e")?, "18 19");
    assert_eq!(shell.run(&format!("kcat -C -t scans -o s@{time} -c 2"))?, "10 11");
    let console = "consumer.ConsoleConsumer --topic scans --partition 0 --max-messages 3";
    assert_eq!(shell.run(&format!("{console} --offset 8"))?, "8 9 10");
    for (time, offset) in [("earliest", 0), (&time, 10), ("latest", 20)] {
        let found = shell.run(&format!("GetOffsetShell --topic scans --time {time}"))?;
        assert_eq!(found, format!("scans:0:{offset}"));
    }
    shell.0.finish()
}

#[test]
fn reading_from_the_replica_in_ones_own_rack() -> Result<()> {
    let mut shell = Shell::with_records(1)?;
    let follower = shell.0.admin().leader("scans", 0)? % 3 + 1;
    shell.0.move_to_rack(follower, "west")?;
    shell.0.admin().wait_until_in_sync("scans")?;

    let read = "kcat -C -t scans -e -J -X client.rack=west";
    shell.expect(read, &format!(r#""broker":{follower},"key":null,"payload":"0""#))?;
    shell.0.finish()
}

#[test]
fn compaction() -> Result<()> {
    let shell = Shell::new(1)?;
    let settings = "cleanup.policy=compact,segment.ms=100,delete.retention.ms=100";
    shell.run(&format!("ConfigCommand --topic scans --alter --add-config {settings}"))?;
    for codec in Client::Kcat.codecs() {
        let records = format!("{codec}:kept\na:{}\nb:gone\n", scan(0));
        shell.pipe(&records, &format!("kcat -P -t scans -K: -z {codec}"))?;
    }
    shell.pipe("a:last\nb:\n", "kcat -P -t scans -K: -Z")?;

    let kept = "0=kept,3=kept,6=kept,9=kept,12=kept,15=last,";
    retry(|| {
        // A segment is compacted only once a later one has begun.
        shell.pipe("clock:tick\n", "kcat -P -t scans -K:")?;
        let log = shell.run("kcat -C -t scans -e -f %o=%s,")?;
        ensure!(log.starts_with(kept) && !log.contains(",16="), "{log}");
        Ok(())
    })?;
    let console = "consumer.ConsoleConsumer --topic scans --from-beginning --max-messages 6";
    assert_eq!(shell.run(console)?, "kept kept kept kept kept last");
    shell.0.finish()
}

#[test]
fn reassignments_log_folders_and_elections() -> Result<()> {
    let shell = Shell::with_records(10)?;
    let folders = shell.run("LogDirsCommand --describe --broker-list 1 --topic-list scans")?;
    let folders: Vec<_> = folders.split(r#""logDir":""#).skip(1).collect();
    assert_eq!(folders.len(), 2);

    // One of the two folders is a move from disk to disk.
    for (folder, [first, last]) in folders.iter().zip([[2, 3], [3, 2]]) {
        let folder = folder.split('"').next().unwrap_or_default();
        let plan = format!(
            r#"{{"version":1,"partitions":[{{"topic":"scans","partition":0,
                "replicas":[{first},1,{last}],"log_dirs":["any","{folder}","any"]}}]}}"#
        );
        let mut file = tempfile::NamedTempFile::new()?;
        file.write_all(plan.as_bytes())?;
        let reassign = "reassign.ReassignPartitionsCommand --reassignment-json-file";
        let reassign = format!("{reassign} {}", file.path().display());
        shell
            .expect(&format!("{reassign} --execute --throttle 9999999"), "Successfully started")?;
        shell.eventually(&format!("{reassign} --verify"), "completed successfully")?;

        shell.run("LeaderElectionCommand --election-type preferred --all-topic-partitions")?;
        let wanted = format!("Leader: {first} Replicas: {first},1,{last}");
        shell.eventually("TopicCommand --describe --topic scans", &wanted)?;
    }
    assert_eq!(shell.run("kcat -C -t scans -o 8 -e")?, "8 9");
    shell.0.finish()
}

#[test]
fn delete_records() -> Result<()> {
    let shell = Shell::with_records(10)?;
    let mut file = tempfile::NamedTempFile::new()?;
    file.write_all(br#"{"version":1,"partitions":[{"topic":"scans","partition":0,"offset":7}]}"#)?;

    let delete = format!("DeleteRecordsCommand --offset-json-file {}", file.path().display());
    shell.expect(&delete, "low_watermark: 7")?;
    assert_eq!(shell.run("kcat -C -t scans -e")?, "7 8 9");
    shell.0.finish()
}

#[test]
fn consumer_groups() -> Result<()> {
    let shell = Shell::with_records(10)?;
    let groups = |options: &str| format!("consumer.group.ConsumerGroupCommand {options}");
    for protocol in ["classic", "consumer"] {
        let consume = format!(
            "consumer.ConsoleConsumer --topic scans --from-beginning --max-messages 3 \
             --group {protocol} --command-property group.protocol={protocol}"
        );
        let group = |options: &str| groups(&format!("--group {protocol} {options}"));
        assert_eq!(shell.run(&consume)?, "0 1 2");
        shell.expect(&groups("--list --state"), &format!("{protocol} Empty"))?;
        shell.expect(&group("--describe"), "scans 0 3 10 7")?;

        shell.run(&group("--reset-offsets --topic scans --to-offset 6 --execute"))?;
        assert_eq!(shell.run(&consume)?, "6 7 8");
        shell.expect(&group("--delete-offsets --topic scans"), "Successful")?;
        assert_eq!(shell.run(&consume)?, "0 1 2");
        shell.expect(&group("--delete"), "was successful")?;

        let _member = Client::Java.consumer(&shell.0, "scans", protocol, protocol)?;
        shell.eventually(&group("--describe --members --verbose"), "scans:0")?;
        shell.expect(&group("--describe --state"), "Stable 1")?;
    }
    shell.0.finish()
}

#[test]
fn transactions() -> Result<()> {
    let shell = Shell::new(1)?;
    let mut producer = Client::Java.producer(&shell.0, "scans", &["none", "truck"])?;
    producer.write("begin\nparcel\n")?;
    hawser_harness::wait_for("a write", PATIENCE, || producer.output().lines().next().map(drop))?;

    let transactions = |options: &str| format!("TransactionsCommand {options}");
    shell.expect(&transactions("list"), "Ongoing")?;
    shell.expect(&transactions("describe --transactional-id truck"), "scans-0")?;
    let producers = shell.run(&transactions("describe-producers --topic scans --partition 0"))?;
    assert!(producers.ends_with(" 0"), "the transaction began at offset 0: {producers}");
    let hanging = shell.run(&transactions("find-hanging --broker-id 1"))?;
    assert!(!hanging.contains("scans"), "{hanging}");

    shell.run(&transactions("forceTerminateTransaction --transactionalId truck"))?;
    producer.write("commit\n")?;
    assert!(producer.finish().is_err(), "the producer was not fenced");
    assert_eq!(shell.run("kcat -C -t scans -e")?, "");
    shell.0.finish()
}

#[test]
fn quotas() -> Result<()> {
    let shell = Shell::new(1)?;
    let configs = |options: &str| format!("ConfigCommand {options}");
    let slow = "--entity-type clients --entity-name slow";
    let rates = "producer_byte_rate=50000,consumer_byte_rate=50000";
    shell.run(&configs(&format!("--alter {slow} --add-config {rates}")))?;
    shell.expect(&configs("--describe --entity-type clients"), "'slow' are")?;
    let refusal = shell.run(&configs(&format!("--alter {slow} --add-config request_percentage=5")));
    assert!(refusal.is_err(), "a quota that would be ignored was accepted");

    // Three seconds' worth each way, of which one is free.
    let produce = "ProducerPerformance --topic scans --record-size 500 --throughput -1";
    let options = "--num-records 300 --print-metrics --command-property client.id=slow";
    let metrics = shell.run(&format!("{produce} {options}"))?;
    assert!(metrics.contains("300 records sent"), "{metrics}");
    assert!(!metrics.contains("produce-throttle-time-max:{client-id=slow} : 0.000"), "{metrics}");
    assert!(metrics.contains("produce-throttle-time-max:{client-id=slow} : "), "{metrics}");
    let began = Instant::now();
    let offsets = shell.run("kcat -C -t scans -e -f %o\\n -X client.id=slow")?;
    assert!(offsets.split(' ').count() == 300 && began.elapsed() > Duration::from_secs(1));

    shell.run(&configs(&format!("--alter {slow} --delete-config producer_byte_rate")))?;
    shell.expect(&configs(&format!("--describe {slow}")), "are consumer_byte_rate=50000.0")?;
    shell.0.finish()
}

#[test]
fn performance_tests() -> Result<()> {
    let shell = Shell::new(6)?;
    let produce = "ProducerPerformance --topic scans --record-size 500 --throughput -1";
    shell.expect(&format!("{produce} --num-records 20000"), "20000 records sent")?;
    let transactional = format!("{produce} --num-records 5000 --transaction-duration-ms 100");
    shell.expect(&transactional, "5000 records sent")?;
    let consume = "ConsumerPerformance --topic scans --num-records 25000 --timeout 120000";
    shell.expect(consume, ", 25000,")?;
    let latency = "EndToEndLatency --topic scans --num-records 20 --producer-acks all";
    shell.expect(&format!("{latency} --record-size 100"), "Avg latency")?;
    shell.0.finish()
}
