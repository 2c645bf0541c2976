//! A producer that writes once and falls silent, perhaps until it has expired. Then it retries that
//! write, and its older epoch tries to write.

use std::time::Duration;

use kafka_protocol::ResponseError::InvalidProducerEpoch;

use super::Site;
use super::produce::{Answer, Batch, Channel};
use super::producer::{ALL_IN_SYNC, first_stamp, rest};
use crate::history::{Event, Moment, Partition};
use crate::wire::records::Stamp;

const MEAN_NAP: Duration = Duration::from_secs(4);
const MEAN_BACKOFF: Duration = Duration::from_millis(100);

pub(super) async fn run(site: Site, partition: Partition) {
    let mut channel = Channel::new(site.clone(), partition.clone(), ALL_IN_SYNC);
    for life in 0.. {
        let old = first_stamp(&site).await;
        let [old_self, new_self] = [0, 1].map(|it| format!("napper-{partition}-{life}.{it}"));
        let since = Moment::now();
        let batch = channel.make_batch(&new_self, Stamp { epoch: old.epoch + 1, ..old });
        let is_fenced = write(&mut channel, &new_self, &batch).await;
        if is_fenced {
            site.pen.write(Event::Fenced { writer: old_self.clone() });
            site.pen.write(Event::FellSilent { writer: old_self.clone(), since });
        }
        if !rest(&site, MEAN_NAP).await {
            return;
        }
        if is_fenced {
            repeat(&mut channel, &batch).await;
            let zombie = channel.make_batch(&old_self, old);
            write(&mut channel, &old_self, &zombie).await;
        }
    }
}

/// Retries an acknowledged batch until it is answered. A retriable error speaks only of one attempt,
/// and so says nothing about the batch.
async fn repeat(channel: &mut Channel, batch: &Batch) {
    loop {
        match channel.send(std::slice::from_ref(batch)).await[0] {
            Answer::Written { base } => return batch.note_acked(&channel.site.pen, base),
            Answer::Rejected(error) => return batch.note_rejected(&channel.site.pen, error),
            Answer::MaybeWritten | Answer::Refused(_) => {}
        }
        if !rest(&channel.site, MEAN_BACKOFF).await {
            return;
        }
    }
}

async fn write(channel: &mut Channel, writer: &str, batch: &Batch) -> bool {
    let answer = channel.send(std::slice::from_ref(batch)).await[0];
    let pen = &channel.site.pen;
    match answer {
        Answer::Written { base } => batch.note_acked(pen, base),
        Answer::MaybeWritten => {}
        Answer::Refused(error) => batch.note_refused(pen, error),
        Answer::Rejected(error @ InvalidProducerEpoch) if writer.ends_with(".0") => {
            batch.note_refused(pen, error);
        }
        Answer::Rejected(error) => batch.note_rejected(pen, error),
    }
    matches!(answer, Answer::Written { .. })
}
