//! One partition's part of a Fetch response: its batches, and what the consumer must know to read them.

use std::collections::BTreeMap;

use hawser_protocol::batch::{self, Ages, AppendTimes, Batch};
use hawser_protocol::kafka::fetch::Fetched;
use hawser_replication::{Log, abort_marker_in};
use hawser_tiering::Aborted;

use super::look::Records;
use crate::requests::context::Context;

/// The batches and their aborted transactions come from the same object.
pub fn fetched_remotely(
    cx: &Context,
    records: &Records,
    mut batches: Vec<Batch>,
    aborted: &[Aborted],
) -> Fetched {
    Aborted::settle(aborted, &mut batches, records.settled_end);
    let aborted = records.committed_only.then(|| {
        let firsts =
            BTreeMap::from_iter(aborted.iter().map(|it| ((it.producer, it.marker), it.first)));
        Log::aborted_by(&mut batches, |producer, offset| abort_marker_in(&firsts, producer, offset))
    });
    Fetched { aborted, ..bare(cx, records, batches) }
}

pub fn fetched(cx: &Context, records: &Records, mut batches: Vec<Batch>) -> Fetched {
    let mut aborted = None;
    if records.committed_only || records.range.start < records.settled_end {
        // If the log start offset advanced during the read, or compaction purged, the aborted
        // transactions for these batches may have been forgotten, so the batches cannot be sent.
        let log = cx.replicas().log(records.replica_id).filter(|log| {
            log.start() <= records.range.start
                && log.aborted_listed_from() <= records.aborted_listed_from.max(records.range.start)
        });
        match log {
            Some(log) if records.committed_only => aborted = Some(log.aborted_among(&mut batches)),
            Some(log) => {
                for batch in batches.iter_mut().filter(|it| it.header.base < records.settled_end) {
                    let outcome = log.outcome_of(&batch.header);
                    batch.settle(|_, _| outcome != Some(batch::Outcome::Commit));
                }
            }
            None => batches.clear(),
        }
    }
    let log = records.is_for_mirror.then(|| cx.replicas().log(records.replica_id)).flatten();
    Fetched { aborted, unpurged_from: log.map(Log::unpurged_from), ..bare(cx, records, batches) }
}

/// Without the aborted transactions.
fn bare(cx: &Context, records: &Records, batches: Vec<Batch>) -> Fetched {
    cx.replicas().served.note_batches(records.replica_id, &batches);
    let (ages, append_times) = match records.is_for_mirror {
        true => (
            Ages::of(&batches, cx.view.cluster_now_in(records.partition)),
            AppendTimes::of(&batches),
        ),
        false => Default::default(),
    };
    let (bounds, marked_from) = (records.bounds, records.settled_end);
    Fetched {
        bounds,
        batches,
        ages,
        append_times,
        marked_from,
        unpurged_from: None,
        aborted: None,
        read_from: None,
    }
}
