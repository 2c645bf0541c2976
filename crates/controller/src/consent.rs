//! The number by which an operator consents to one loss of metadata.

use hawser_model::metadata::{Position, Witness};

/// What `controller.accept_loss` must be, to go on from `kept` although the log has reached `seen`.
/// A setting that was left over from another loss, or copied from another cluster, does not fit.
///
/// It must outlast a restart, so it leaves out the term of `seen`: controllers that halt restate that
/// from their own, which each election raises.
pub fn loss_number(kept: Position, seen: Witness) -> u64 {
    let Witness { metadata_log_id: log, position, last_structural: change } = seen;
    let words = [log.get(), kept.term, kept.index, change.term, change.index, position.index];
    crc_fast::crc32_iscsi(words.map(u64::to_le_bytes).as_flattened()).into()
}
