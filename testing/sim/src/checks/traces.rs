//! Where each group commit lies on a disk, in the journal and in its outline, and which of those
//! bytes have been harmed since. So a disk is excused only for what neither file still has.

use std::ops::Range;

use hawser_storage::fs::BLOCK_BYTES;

const BLOCK: u64 = BLOCK_BYTES as u64;

/// A write to a journal file or to an outline.
pub struct Written {
    pub name: String,
    pub position: u64,
    pub bytes: Vec<u8>,
    pub is_fsynced: bool,
}

/// Oldest first.
#[derive(Clone, Default)]
pub struct Traces(Vec<Trace>);

#[derive(Clone)]
struct Trace {
    /// The journal file's name without its ending, which is its outline's too.
    file: String,
    bytes: Range<u64>,
    is_harmed: bool,
    /// Its frame in the outline, if that is fsynced and unharmed.
    outline: Option<Range<u64>>,
}

impl Traces {
    /// Takes a write of the journal's work queue.
    pub fn note(&mut self, written: &Written) {
        // Its last block is the end mark.
        let end = written.position + written.bytes.len() as u64;
        let bytes = written.position..end.saturating_sub(BLOCK);
        let file = match written.name.strip_suffix(".journal") {
            _ if written.name.ends_with(".outline") => return self.note_outline(written),
            // Nothing rests on a file's first block, or on the zeros that end a sealed one.
            _ if bytes.start < BLOCK || written.bytes.iter().all(|&byte| byte == 0) => return,
            Some(file) => file.to_owned(),
            // The open file has been restored under a draft's name.
            None => self.0.last().map(|last| last.file.clone()).unwrap_or_default(),
        };
        // Those were torn.
        while self.0.pop_if(|it| it.file == file && it.bytes.start >= bytes.start).is_some() {}
        if !bytes.is_empty() {
            self.0.push(Trace { file, bytes, is_harmed: false, outline: None });
        }
    }

    /// Takes a write of recovery's too, which completes the outlines.
    pub fn note_outline(&mut self, written: &Written) {
        let file = written.name.strip_suffix(".outline").filter(|_| written.is_fsynced);
        let (Some(file), mut start) = (file, 0) else { return };
        // The sizes of a frame's header and body. The end mark has no body.
        while let Some(&[header, a, b, c, d]) = written.bytes.get(start + 10..start + 15)
            && let body_bytes @ 1.. = u32::from_le_bytes([a, b, c, d])
        {
            let body = start + usize::from(header);
            let end = body + body_bytes as usize;
            let is_described = |it: &&mut Trace| {
                let place = [it.bytes.start, it.bytes.end].map(u64::to_le_bytes);
                it.file == file && written.bytes[body..].starts_with(place.as_flattened())
            };
            if let Some(trace) = self.0.iter_mut().rfind(is_described) {
                trace.outline =
                    Some(written.position + start as u64..written.position + end as u64);
            }
            start = end;
        }
    }

    pub fn harm(&mut self, name: &str, reach: &Range<u64>) {
        let is_hit = |bytes: &Range<u64>| bytes.start < reach.end && reach.start < bytes.end;
        let Some((file, kind)) = name.split_once('.') else { return };
        for trace in self.0.iter_mut().filter(|it| it.file == file) {
            trace.is_harmed |= kind == "journal" && is_hit(&trace.bytes);
            trace.outline.take_if(|frame| kind == "outline" && is_hit(frame));
        }
    }

    /// Whether some group commit is whole neither in the journal nor in its outline.
    pub fn any_is_lost(&self) -> bool {
        self.0.iter().any(|it| it.is_harmed && it.outline.is_none())
    }
}
