//! Where each group commit lies on a disk, in the journal and in its outline, and which of those
//! bytes have been harmed since. So a disk is excused only for what its bytes can no longer show.

use std::ops::Range;

use hawser_storage::fs::BLOCK_BYTES;

/// A group commit's header is no longer than this.
const HEADER_BYTES: u64 = 41;

/// A write to a journal file, to an outline, or to the file that stands in for that on a full disk.
pub struct Written {
    pub name: String,
    pub bytes: Range<u64>,
    /// Its first bytes. In an outline they say which group commit it describes.
    pub front: Vec<u8>,
    pub is_fsynced: bool,
}

#[derive(Clone, Default)]
pub struct Traces {
    /// Oldest first.
    all: Vec<Trace>,
    /// How many lost group commits recovery has taken for torn and written over, since the disk was
    /// last opened.
    pub overwritten: usize,
}

#[derive(Clone)]
struct Trace {
    /// The journal file's name without its ending, which is its outline's too.
    file: String,
    bytes: Range<u64>,
    front: Vec<u8>,
    is_fsynced: bool,
    is_harmed: bool,
    /// Whether it went together with its file's first block, which no torn write touches.
    is_wiped: bool,
    /// Whether the file `durable`, unharmed, has its end in place of an outline.
    is_noted: bool,
    has_header: bool,
    /// Whether the size of the outline tells of it: it and all before it were given a frame, and the
    /// file has not been cut since.
    is_in_size: bool,
    /// Its frame in the outline, if that is fsynced and unharmed.
    outline: Option<Range<u64>>,
}

impl Traces {
    /// Takes a write of the journal's work queue.
    pub fn note(&mut self, written: &Written) {
        let file = match written.name.strip_suffix(".journal") {
            _ if written.name.ends_with(".outline") => return self.note_outline(written),
            _ if written.name == "durable" => {
                self.all.iter_mut().for_each(|it| it.is_noted = false);
                return self
                    .all
                    .last_mut()
                    .into_iter()
                    .for_each(|it| it.is_noted = written.is_fsynced);
            }
            // A file's first block is always the same, so recovery can make it again.
            _ if written.bytes.start < BLOCK_BYTES as u64 => return,
            Some(file) => file.to_owned(),
            // The open file has been restored under a draft's name.
            None => self.all.last().map(|last| last.file.clone()).unwrap_or_default(),
        };
        let (bytes, is_fsynced) = (written.bytes.clone(), written.is_fsynced);
        // Those were torn.
        while self.all.pop_if(|it| it.file == file && it.bytes.start >= bytes.start).is_some() {}
        let (is_harmed, is_noted, has_header, outline) = (false, false, true, None);
        let (is_wiped, is_in_size) = (false, false);
        self.all.push(Trace {
            file,
            bytes,
            front: written.front.clone(),
            is_fsynced,
            is_harmed,
            is_wiped,
            is_noted,
            has_header,
            is_in_size,
            outline,
        });
    }

    /// Recovery mends group commits and completes the outlines. Its own group commit matters only
    /// where it takes the place of another.
    pub fn note_recovery(&mut self, written: &Written) {
        let is_replaced = |it: &Trace| {
            written.name.strip_suffix(".journal") == Some(&it.file)
                && it.bytes.start == written.bytes.start
                && it.front.iter().zip(&written.front).any(|(old, new)| old != new)
        };
        if self.all.iter().any(is_replaced) {
            self.overwritten = self.count_like_torn_writes();
            self.note(written);
        } else {
            self.note_outline(written);
        }
    }

    fn note_outline(&mut self, written: &Written) {
        let file = written.name.strip_suffix(".outline").filter(|_| written.is_fsynced);
        let is_described = |it: &Trace| {
            let place = [it.bytes.start, it.bytes.end].map(u64::to_le_bytes);
            file == Some(&it.file) && written.front.windows(16).any(|it| it == place.as_flattened())
        };
        let Some(place) = self.all.iter().rposition(is_described) else { return };
        let mut earlier = self.all[..place].iter().filter(|it| file == Some(&it.file));
        self.all[place].is_in_size = earlier.all(|it| it.outline.is_some());
        (self.all[place].outline, self.all[place].is_fsynced) = (Some(written.bytes.clone()), true);
    }

    pub fn harm(&mut self, name: &str, reach: &Range<u64>) {
        let is_hit = |bytes: &Range<u64>| bytes.start < reach.end && reach.start < bytes.end;
        self.all.iter_mut().for_each(|it| it.is_noted &= name != "durable");
        let Some((file, kind)) = name.split_once('.') else { return };
        for trace in self.all.iter_mut().filter(|it| it.file == file) {
            if kind == "journal" {
                trace.is_harmed |= is_hit(&trace.bytes);
                trace.is_wiped |= reach.start == 0 && is_hit(&trace.bytes);
                trace.has_header &= !is_hit(&(trace.bytes.start..trace.bytes.start + HEADER_BYTES));
            } else if kind == "outline" {
                trace.outline.take_if(|frame| is_hit(frame));
                trace.is_in_size &= reach.end < u64::MAX;
            }
        }
    }

    /// Whether some group commit is whole neither in the journal nor in its outline.
    pub fn any_is_lost(&self) -> bool {
        self.overwritten > 0 || self.all.iter().any(Trace::is_lost)
    }

    /// How many group commits are lost at the end, where no later one shows that they were durable.
    pub fn count_like_torn_writes(&self) -> usize {
        let shows_itself = self.all.iter().rposition(|it| {
            it.is_noted || it.is_in_size || it.is_fsynced && (it.is_wiped || !it.is_lost())
        });
        let shows_earlier = self.all.iter().rposition(|it| it.is_fsynced && it.has_header);
        let shown = shows_itself.map_or(0, |place| place + 1).max(shows_earlier.unwrap_or(0));
        self.overwritten + self.all[shown..].iter().filter(|it| it.is_lost()).count()
    }
}

impl Trace {
    fn is_lost(&self) -> bool {
        self.is_harmed && self.outline.is_none()
    }
}
