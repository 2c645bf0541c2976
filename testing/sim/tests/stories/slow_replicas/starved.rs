//! In a busy cluster, a broker that is late because of its leaders loses only those.

use hawser_sim::clients::TopicPlan;

use super::*;

/// A broker that waits for a core is late with all its messages.
const BUSY: LinkPace = LinkPace { delay: millis(25), bytes_per_second: None };
const STARVED: LinkPace = LinkPace { delay: millis(150), ..BUSY };
const LEADERS: usize = 8;

impl Fleet {
    /// The controller places the partitions, and may balance them. Every write takes over 50 ms.
    fn busy() -> Self {
        let mut setup = Setup { brokers: 4, disks_per_broker: 1, ..Setup::default() };
        (setup.controller.auto_leader_rebalance, setup.controller.auto_balance) = (true, true);
        let mut sim = Sim::with(setup);
        let (topic, count) = (sim.cluster().next_topic(), 4 * LEADERS as u32);
        let (name, partitions) = ("scans".to_owned(), count as i32);
        let plan = TopicPlan { name, partitions, replicas: 3, ..TopicPlan::default() };
        sim.request(A, &plan.request().with_timeout_ms(5000), 7).unwrap();
        sim.run_until_settled();
        let partitions = (0..count).map(|index| PartitionId { topic, index }).collect();
        let mut fleet = Self { sim, partitions, record_bytes: 0 };
        fleet.brokers().into_iter().for_each(|it| fleet.pace_links(it, BUSY));
        fleet.write_for(seconds(5));
        assert_eq!(fleet.led_by(C), LEADERS);
        fleet
    }

    pub(super) fn led_by(&self, node: NodeId) -> usize {
        self.partitions.iter().filter(|&&id| self.sim.leader(id) == Some(node)).count()
    }
}

#[test]
fn a_broker_that_can_take_half_its_leaders_keeps_its_replicas_in_sync() {
    let (mut fleet, mut starved_for) = (Fleet::busy(), Duration::ZERO);
    for _ in 0..300 {
        let is_starved = fleet.led_by(C) > LEADERS / 2;
        fleet.pace_links(C, if is_starved { STARVED } else { BUSY });
        assert_eq!(fleet.write_until(millis(200), |it| it.smallest_isr() < 3), None);
        starved_for += millis(200) * u32::from(is_starved);
    }
    assert!(starved_for < seconds(15), "{starved_for:?}");

    fleet.pace_links(C, BUSY);
    assert!(fleet.write_until(seconds(120), |it| it.led_by(C) == LEADERS).is_some());
    fleet.sim.audit();
}

#[test]
fn one_that_is_late_without_its_leaders_too_is_marked() {
    let mut fleet = Fleet::busy();
    fleet.pace_links(C, STARVED);
    assert!(fleet.write_until(seconds(15), |it| it.in_sync_on(C) == 0).is_some());
}
