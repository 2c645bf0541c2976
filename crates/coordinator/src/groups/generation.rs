//! Counts a classic group's generations, and a consumer group's epochs.

/// The count begins again at 1 after its greatest value, which a client that keeps joining and
/// leaving can reach. On the wire, 0 and the negative numbers have meanings of their own.
pub fn next_generation(current: i32) -> i32 {
    current.checked_add(1).unwrap_or(1)
}
