//! Finds the first batches that may have been sent to a deleted topic of the same name.
//!
//! The new topic knows nothing of the old one's producers and aborts. It takes any later sequence only
//! once that is repeated, but sequence 0 is due there, even if its client gave it up long ago. So is a batch
//! that [`resumes_at_once`].

use hawser_coordinator::transactions::Source;
use hawser_model::Sequence;

use super::origin::Origin;
use crate::replicas::Leading;
use crate::requests::context::Context;

/// Whether the batch begins its producer's sequence in a re-created topic, on an older connection.
pub fn may_be_meant(cx: &Context, source: Source, origin: &Origin) -> bool {
    if let Some(stamp) = origin.stamp
        && (stamp.sequence == Some(Sequence::ZERO) || resumes_at_once(cx, origin))
        && let Some(leading) = carried_over_to(cx, origin)
    {
        source.opened_at <= leading.hosted.leading_since && !leading.log.has_passed(stamp)
    } else {
        false
    }
}

/// Whether the batch is its producer's first in a re-created topic, and counts as its oldest without a refusal.
/// KafkaJS has no other in flight. Its retry would spread the records without keys anew, even those of other requests.
pub fn resumes_at_once(cx: &Context, origin: &Origin) -> bool {
    origin.writes_one_at_a_time
        && origin.stamp.is_some_and(|stamp| {
            carried_over_to(cx, origin).is_some_and(|it| !it.log.may_know(stamp.id))
        })
}

/// The batch's partition, if its topic may have been re-created since its producer began.
fn carried_over_to<'a>(cx: &'a Context, origin: &Origin) -> Option<Leading<'a>> {
    let named = cx.view.find(&origin.topic, origin.index).ok()?;
    let (recreation, aliases) = named.topic.recreation.zip(origin.aliases)?;
    let may_predate = cx.view.cluster.reused_names().may_predate(aliases.sent, recreation);
    cx.leading(named.partition).ok().filter(|_| may_predate)
}
