//! The runbook's recipe for a return to Kafka.

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::run;

use super::transact;

/// MirrorMaker's properties, as the runbook has them.
fn recipe() -> Result<String> {
    let page = std::fs::read_to_string(hawser_stock::root().join("docs/runbooks/migration.md"))?;
    let block = page.split("```properties\n").nth(1).and_then(|it| it.split("```").next());
    block.map(str::to_owned).context("the runbook has no properties")
}

#[test]
fn a_team_returns_to_kafka_with_every_committed_record_in_order_and_its_group_goes_on() -> Result<()>
{
    let (hawser, kafka) = (Subject::hawser(3)?, Subject::kafka(3)?);
    hawser.admin().create_topic("scans", 3)?;
    let mut biller = Client::Java.producer(&hawser, "scans", &["lz4", "biller"])?;
    transact(&mut biller, 0..6)?;
    let properties = tempfile::NamedTempFile::new()?;
    let recipe = recipe()?.replace("hawser-1:9092", &hawser.bootstrap());
    std::fs::write(&properties, recipe.replace("kafka-1:9092", &kafka.bootstrap()))?;
    let maker = Program::start(hawser_stock::mirror_maker()?.arg(properties.path()))?;
    transact(&mut biller, 6..12)?;
    biller.finish()?;
    hawser.admin().wait_until_no_transaction_is_open("scans")?;

    let committed = (0..24).filter(|it| it / 2 % 3 != 1);
    retry(|| kafka.admin().leader("scans", 2))?;
    retry(|| Ledger::read(&kafka, "scans")?.check_holds_exactly(committed.clone()))?;
    drop(maker);
    let [there, here] = [&kafka, &hawser].map(|cluster| {
        let text = read_committed(cluster, "scans", "%s %p %T %k\n")?;
        anyhow::Ok(std::collections::BTreeSet::from_iter(text.lines().map(str::to_owned)))
    });
    ensure!(there? == here?, "partitions, timestamps or keys differ");

    let reset = "--reset-offsets --group billing --topic scans --to-latest --execute";
    let mut groups = tool("org.apache.kafka.tools.consumer.group.ConsumerGroupCommand")?;
    run(groups.args(reset.split(' ')).args(["--bootstrap-server", &kafka.bootstrap()]))?;
    assert_eq!(kafka.admin().committed_offsets("billing")?.iter().sum::<i64>(), 16);
    hawser.finish()
}
