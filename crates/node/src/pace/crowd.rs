//! Counts the connections that have lately sent requests.
//!
//! # Invariant
//!
//! It keeps a bounded number of them, however many there are.

use hawser_broker::ConnectionId;
use hawser_model::Set;

/// There is a crowd if this many connections send requests within one window.
pub const CROWD: usize = 48;
/// For a smaller crowd the timetable is shorter, roughly in proportion.
pub const FULL_CROWD: usize = 256;
/// A *thin* crowd is as large, but takes so many windows to be heard.
const WINDOWS_PER_SPELL: u32 = 10;

#[derive(Default)]
pub struct Crowd {
    in_window: Set<ConnectionId>,
    in_spell: Set<ConnectionId>,
    windows: u32,
    /// Whether the last whole spell had at least a thin crowd.
    pub has_gathered: bool,
}

impl Crowd {
    pub fn hear(&mut self, connections: impl Iterator<Item = ConnectionId>) {
        for connection in connections {
            if self.in_window.len() >= FULL_CROWD {
                break;
            }
            if self.in_window.insert(connection) && self.in_spell.len() < CROWD {
                self.in_spell.insert(connection);
            }
        }
    }

    /// Returns how many it has had.
    pub fn end_window(&mut self) -> usize {
        let size = self.in_window.len();
        self.in_window.clear();
        self.windows = (self.windows + 1) % WINDOWS_PER_SPELL;
        if self.windows == 0 {
            self.has_gathered = self.in_spell.len() >= CROWD;
            self.in_spell.clear();
        }
        size
    }
}
