//! Notes the sequences of batches that their user had no right to write. aiokafka does not use
//! them again, and would be refused for good once it has been given that right.
//!
//! # Invariant
//!
//! Only a login's own state is touched, so nobody can make another's producer skip a batch.

use hawser_access::User;
use hawser_protocol::batch::{Contents, Stamp};

use super::decision::due_sequence;
use super::origin::Origin;
use super::ownership;
use super::refusals::Refusals;
use crate::requests::context::Context;

/// `batch` is as the client sent it, or has been sealed.
pub fn note(cx: &Context, refusals: &mut Refusals, origin: &Origin, user: &User, batch: &Contents) {
    let sealed = origin.stamp.map(|it| it.id).zip(origin.aliases);
    if let Some((id, aliases)) =
        sealed.or_else(|| ownership::id_under(&cx.view.cluster, batch, user))
        && id != aliases.sent
        && let Some(sent @ Stamp { sequence: Some(sequence), .. }) = batch.producer
        && let Ok(named) = cx.view.find(&origin.topic, origin.index)
        && let Ok(leading) = cx.leading(named.partition)
    {
        let stamp = Stamp { id, ..sent };
        let due = due_sequence(leading.log, stamp);
        refusals.skip(named.id, stamp, due, sequence..sequence.plus(batch.span));
    }
}
