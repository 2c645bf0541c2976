//! An operation's plan, as people read it.

use hawser_protocol::peer::admin::{BrokerLoad, Plan};

use crate::show;

pub fn describe(plan: &Plan, only_planned: bool) -> String {
    let mut text = String::new();
    if !plan.moves.is_empty() {
        let rows = plan
            .moves
            .iter()
            .map(|it| [show::partition(it), show::route(it), show::bytes(it.bytes)]);
        text += &show::table(["PARTITION", "BROKERS", "SIZE"], rows);
    }
    if !plan.loads.is_empty() {
        text += if text.is_empty() { "" } else { "\n" };
        let headings =
            ["BROKER", "LEADERS", "IN AND OUT", "ALL REPLICAS", "BUSIEST DISK", "REPLICAS", "SIZE"];
        text +=
            &show::table(headings, plan.loads.iter().map(|(before, after)| changes(before, after)));
    }
    plan.remarks.iter().for_each(|remark| text += &format!("{remark}\n"));
    if plan.leader_changes > 0 {
        let verb = if only_planned { "Would change" } else { "Changing" };
        text +=
            &format!("{verb} the leader of {}.\n", show::count(plan.leader_changes, "partition"));
    }
    let bytes = plan.moves.iter().map(|it| it.bytes * it.joining.len() as u64).sum();
    let verb = if only_planned { "Would move" } else { "Moving" };
    text + &match plan.moves.len() {
        0 if only_planned => "No replica would move.".to_owned(),
        0 if plan.leader_changes > 0 => "No replica has to move.".to_owned(),
        0 => "Done. No replica had to move.".to_owned(),
        count => {
            format!("{verb} {}, {} in all.", show::count(count, "partition"), show::bytes(bytes))
        }
    }
}

fn changes(before: &BrokerLoad, after: &BrokerLoad) -> [String; 7] {
    let cells = |it: &BrokerLoad| {
        let [led, written, disk] =
            [it.bytes_in + it.bytes_out, it.written, it.busiest_disk].map(show::rate);
        let [broker, leaders, replicas] =
            [it.broker.get(), it.leaders, it.replicas].map(|it| it.to_string());
        [broker, leaders, led, written, disk, replicas, show::bytes(it.log_bytes)]
    };
    let (before, after) = (cells(before), cells(after));
    std::array::from_fn(|it| match (&before[it], &after[it]) {
        (old, new) if old == new => old.clone(),
        (old, new) => format!("{old} -> {new}"),
    })
}
