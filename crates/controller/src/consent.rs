//! The number by which an operator consents to one loss of metadata.

use hawser_model::MetadataLogId;
use hawser_model::metadata::Position;

/// What `controller.accept_loss` must be, to go on from `kept` although `log` has reached `seen`.
/// A setting that was left over from another loss, or copied from another cluster, does not fit.
pub fn loss_number(log: MetadataLogId, kept: Position, seen: Position) -> u64 {
    let words = [log.get(), kept.term, kept.index, seen.term, seen.index];
    crc_fast::crc32_iscsi(words.map(u64::to_le_bytes).as_flattened()).into()
}
