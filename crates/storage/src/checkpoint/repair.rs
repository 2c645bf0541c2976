//! Gets a checkpoint back when both of its copies are damaged.
//!
//! # Invariant
//!
//! A repair counts only if it has the checksum that was written, so it is a checkpoint that the disk
//! really took. Few candidates are tried against the short checksum, so that none passes by chance.

use std::ops::Range;

use super::{ENVELOPE_BYTES, TRAILER_BYTES, open_envelope};
use crate::checksum::correct_flipped_bit;

/// Each doubles the number of ways to put the copies together.
const MOST_DISPUTES: usize = 10;
/// Damage comes in whole blocks or sectors, or in a few bytes.
const PIECE_BYTES: [usize; 4] = [4096, 512, 32, 1];

/// Returns the copies, each repaired if it could be.
pub fn repair(mut copies: [Vec<u8>; 2]) -> [Vec<u8>; 2] {
    let size = copies[0].len().max(copies[1].len());
    copies.iter_mut().for_each(|copy| copy.resize(size, 0));
    match PIECE_BYTES.into_iter().find_map(|bytes| merge(&copies, disputes(&copies, bytes))) {
        Some(merged) => [merged, Vec::new()],
        None => copies.map(correct),
    }
}

/// Takes each stretch in which the copies differ from one or the other, until the checksum holds.
fn merge([first, second]: &[Vec<u8>; 2], mut disputes: Vec<Range<usize>>) -> Option<Vec<u8>> {
    // What an earlier, larger checkpoint has left at the files' ends may differ too.
    disputes.truncate(MOST_DISPUTES);
    let mut merged = first.clone();
    for choices in 0..1_usize << disputes.len() {
        for (place, range) in disputes.iter().enumerate() {
            let source = if choices >> place & 1 == 0 { first } else { second };
            merged[range.clone()].copy_from_slice(&source[range.clone()]);
        }
        if open_envelope(&merged).is_some() {
            return Some(merged);
        }
    }
    None
}

/// The stretches in which the copies differ, in pieces of this size.
fn disputes([first, second]: &[Vec<u8>; 2], piece_bytes: usize) -> Vec<Range<usize>> {
    let (mut disputes, mut last_kind) = (Vec::<Range<usize>>::new(), None);
    let pieces = first.chunks(piece_bytes).zip(second.chunks(piece_bytes)).enumerate();
    for (place, (one, other)) in pieces.filter(|(_, (one, other))| one != other) {
        let range = place * piece_bytes..place * piece_bytes + one.len();
        // Neighbours belong together if the same copy is blank in both.
        let kind = [one, other].map(|piece| piece.iter().all(|&byte| byte == 0));
        let is_alike = last_kind.replace(kind) == Some(kind) && kind.contains(&true);
        match disputes.last_mut() {
            Some(last) if is_alike && last.end == range.start => last.end = range.end,
            _ => disputes.push(range),
        }
    }
    disputes
}

/// Flips back one bit. The trailer locates it, unless it is in the size, which locates the trailer.
fn correct(mut copy: Vec<u8>) -> Vec<u8> {
    const SIZE: Range<usize> = ENVELOPE_BYTES - 8..ENVELOPE_BYTES;
    let Some(size) = copy.get(SIZE).and_then(|it| Some(u64::from_le_bytes(*it.first_chunk()?)))
    else {
        return copy;
    };
    for size in [size].into_iter().chain((0..u64::BITS).map(|bit| size ^ (1 << bit))) {
        let end = usize::try_from(size).map_or(usize::MAX, |it| it.saturating_add(ENVELOPE_BYTES));
        if let Some((whole, rest)) = copy.split_at_mut_checked(end)
            && let Some(&trailer) = rest.first_chunk::<TRAILER_BYTES>()
            && correct_flipped_bit(whole, u64::from_le_bytes(trailer))
        {
            break;
        }
    }
    copy
}

#[cfg(test)]
mod tests {
    use super::super::{CheckpointFiles, Label};
    use super::*;
    use crate::catalog::Contents;
    use crate::name::JournalId;
    use crate::opening::Owner;

    fn checkpoint(journal_files: u64) -> Vec<u8> {
        let owner = Owner { cluster: "c".into(), node: hawser_model::NodeId::new(1) };
        let label = Label {
            key: crate::frame::Key { secret: [1, 2] },
            disk: hawser_model::DiskId::new(1),
            owner,
        };
        let sealed = (0..journal_files).map(|file| (JournalId(file), 1 << 20));
        let contents =
            Contents { sealed: std::sync::Arc::new(sealed.collect()), ..Contents::of_new_disk() };
        CheckpointFiles::default().encode(&label, &contents)
    }

    #[track_caller]
    fn assert_repaired(intact: &[u8], damage: impl Fn(&mut [Vec<u8>; 2])) {
        let mut copies = [intact.to_vec(), intact.to_vec()];
        damage(&mut copies);
        let repaired = repair(copies);
        assert!(repaired.iter().any(|copy| open_envelope(copy) == open_envelope(intact)));
    }

    #[test]
    fn the_same_flipped_bit_in_both_copies_is_corrected() {
        let intact = checkpoint(3);
        for bit in 0..intact.len() * 8 {
            assert_repaired(&intact, |both| {
                both.iter_mut().for_each(|copy| copy[bit / 8] ^= 1 << (bit % 8));
            });
        }
    }

    #[test]
    fn copies_that_are_damaged_in_different_places_are_put_together() {
        let intact = checkpoint(10_000);
        assert_repaired(&intact, |[first, second]| {
            first[..4096].fill(0);
            second[4096..8192].fill(0);
        });
        assert_repaired(&intact, |[first, second]| {
            first.truncate(8192);
            second[512..1024].fill(0xff);
        });
        assert_repaired(&intact, |[first, second]| (first[30], second[31]) = (0x55, 0x55));
    }
}
