//! Finds the first batches that may have been sent to a deleted topic of the same name.
//!
//! The new topic knows nothing of the old one's producers and aborts. It takes any later sequence only
//! once that is repeated, but sequence 0 is due there, even if its client gave it up long ago.

use hawser_coordinator::transactions::Source;
use hawser_model::Sequence;

use super::refusals::Origin;
use crate::requests::context::Context;

/// Whether the batch begins its producer's sequence in a re-created topic, on an older connection.
pub fn may_be_meant(cx: &Context, source: Source, origin: &Origin) -> bool {
    if let Some(stamp) = origin.stamp.filter(|it| it.sequence == Some(Sequence::ZERO))
        && let Ok(named) = cx.view.find(&origin.topic, origin.index)
        && let Some((recreation, aliases)) = named.topic.recreation.zip(origin.aliases)
        && let Ok(leading) = cx.leading(named.partition)
    {
        source.opened_at <= leading.hosted.leading_since
            && cx.view.cluster.reused_names().may_predate(aliases.sent, recreation)
            && !leading.log.has_passed(stamp)
    } else {
        false
    }
}
