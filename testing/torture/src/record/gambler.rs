//! A producer with no id that asks for one acknowledgement, and never tries twice.
//!
//! Its single answer must therefore be the truth: an acknowledgement is as good as any other, and
//! a refusal means that the batch will never appear.

use std::time::Duration;

use super::Site;
use super::produce::{Answer, Channel};
use crate::history::Partition;
use crate::wire::records::Stamp;

const LEADER_ONLY: i16 = 1;
const PAUSE: Duration = Duration::from_millis(150);

pub(super) async fn run(site: Site, partition: Partition) {
    let mut channel = Channel::new(site.clone(), partition.clone(), LEADER_ONLY);
    let mut doubts = 0;
    while !site.is_stopping() {
        // A batch in doubt may land after later ones, so those count as another writer's.
        let name = format!("gambler-{partition}.{doubts}");
        let batch = channel.make_batch(&name, Stamp::NONE);
        match channel.send(std::slice::from_ref(&batch)).await[0] {
            Answer::Written { base } => batch.note_acked(&site.pen, base),
            Answer::MaybeWritten => doubts += 1,
            Answer::Refused(error) => batch.note_refused(&site.pen, error),
            Answer::Rejected(error) => batch.note_rejected(&site.pen, error),
        }
        tokio::time::sleep(PAUSE).await;
    }
}
