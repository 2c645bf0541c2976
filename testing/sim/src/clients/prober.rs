//! Asks for offsets and old records, and deletes some, at brokers that lead or once did. It names
//! no epoch, so a leader that has been deposed gets every chance to give a stale answer.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::FetchRequest;

use super::requests::{self, EARLIEST, LATEST, NO_EPOCH, Want};
use super::{Client, Port, Routes, Target};
use crate::agenda::{millis, seconds};
use crate::world::{CallId, Reply};

pub struct Prober {
    deletes_records: bool,
    routes: Routes,
    /// Each at an offset that some client had been told of.
    fetches: BTreeMap<CallId, (PartitionId, Offset)>,
}

impl Prober {
    pub fn new(deletes_records: bool) -> Self {
        Self { deletes_records, routes: Routes::new(false), fetches: BTreeMap::new() }
    }

    fn probe(&mut self, port: &mut Port, node: NodeId, target: &Target, id: PartitionId) {
        let end = port.sim.checks.history(id).map_or(Offset::ZERO, |history| history.told_end);
        let (now, dice) = (port.sim.true_wall_time(), &mut port.sim.dice);
        if self.deletes_records && dice.chance(0.03) {
            let before = Offset::new(dice.number(0..=end.get()));
            port.call(node, &requests::delete_records(target, before), 2);
        } else if dice.chance(0.6) {
            let past = now.get() - dice.size(1..=30_000) as i64;
            let request =
                requests::list_offset(target, dice.one_of([LATEST, LATEST, EARLIEST, past]));
            let version = dice.number(1..=11);
            port.call_within(node, &request, version, seconds(2));
        } else {
            let offset =
                if dice.chance(0.4) { end } else { Offset::new(dice.number(0..=end.get())) };
            let want =
                Want { offset, leader_epoch: NO_EPOCH, max_bytes: dice.size(1..=20_000) as i32 };
            let (request, version) =
                (requests::fetch(&[(target, want)], millis(10)), dice.number(4..=18));
            self.fetches
                .insert(port.call_within(node, &request, version, seconds(2)), (id, offset));
        }
    }
}

impl Client for Prober {
    fn tick(&mut self, port: &mut Port) -> Duration {
        self.routes.tick(port);
        let target = port.sim.dice.pick(self.routes.targets()).cloned();
        if let Some(target) = target.filter(|_| !port.is_finishing())
            && let Some(id) = port.sim.id_of(&target)
        {
            let believed = self.routes.get(&target).filter(|_| port.sim.dice.chance(0.7));
            let node = believed.map_or_else(|| port.any_broker(), |route| route.leader);
            self.probe(port, node, &target, id);
        }
        port.sim.dice.time(millis(5)..millis(200))
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        self.routes.receive(port, &reply);
        let Some((id, offset)) = self.fetches.remove(&reply.call) else { return };
        let topics = reply.to::<FetchRequest>().map(|it| it.responses).unwrap_or_default();
        for data in topics.into_iter().flat_map(|topic| topic.partitions) {
            if data.error_code == ErrorCode::OffsetOutOfRange.code() {
                port.sim.checks.told_out_of_range(id, offset);
            }
            let batches = Batch::parse_all(data.records.unwrap_or_default()).expect("intact");
            let first = batches.first().map(|batch| batch.header.base..batch.header.end());
            assert!(
                first.as_ref().is_none_or(|it| port.sim.checks.comes_next(id, offset, it)),
                "{id} gave {first:?} for {offset}"
            );
        }
    }
}
