//! The largest requests that a broker accepts, for each list and each string of every request.
//!
//! The decoders are the schema. In a request whose lists have one element, a list is found where a count
//! can be raised, and the bytes after it repeated, so that the request still ends with its last byte.

use std::ops::Range;

use bytes::Bytes;
use hawser_model::Timestamp;
use hawser_protocol::batch::{Builder, Compression};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::wire::Writer;
use hawser_protocol::kafka::{MAX_STRING_BYTES, Request, SERVED, client, request_size};

use crate::requests::{NAME, filled_request, frame};

/// A key, a version, a correlation id and the client id.
const HEADER_BYTES: usize = 10 + NAME.len();
/// A list gets the first of these lengths that is accepted. They lie just under the known limits.
const COUNTS: [usize; 10] =
    [524_000, 262_000, 131_000, 100_000, 65_500, 43_000, 10_000, 4000, 32, 8];
const LONG_NAMES: [usize; 2] = [400, 8];

/// A request in which each list has one element, and each string is [`NAME`].
struct Sample {
    frame: Vec<u8>,
    is_flexible: bool,
}

/// Frames without their lengths, each with a description.
pub fn extremes() -> impl Iterator<Item = (String, Bytes)> {
    let ends = SERVED.iter().flat_map(|(key, all)| {
        let oldest = (all.start() < all.end()).then_some((*key, *all.start()));
        oldest.into_iter().chain([(*key, *all.end())])
    });
    ends.flat_map(|(key, version)| of_request(key, version)).chain(writes())
}

fn of_request(key: ApiKey, version: i16) -> Vec<(String, Bytes)> {
    let is_flexible = key.request_header_version(version) >= 2;
    let sample = Sample { frame: filled_request(key, version), is_flexible };
    let mut found =
        Vec::from_iter(sample.longest_strings().map(|it| ("the longest strings".into(), it)));
    for (at, element) in sample.lists() {
        let build = |counts: &[usize], name_bytes| {
            let frames = counts.iter().map(|&n| (n, sample.repeat(at, &element, n, name_bytes)));
            let (count, frame) = frames.into_iter().find(|(_, frame)| is_accepted(frame))?;
            Some((format!("{count} items at byte {at}, with names of {name_bytes}"), frame))
        };
        found.extend(build(&COUNTS, 6));
        if sample.first_string(&element).is_some() {
            found.extend(build(&LONG_NAMES, MAX_STRING_BYTES));
        }
    }
    let describe =
        |(what, frame): (String, Vec<u8>)| (format!("{key:?} {version}: {what}"), frame.into());
    found.into_iter().map(describe).collect()
}

/// The batches in a Produce are bytes to its schema.
fn writes() -> impl Iterator<Item = (String, Bytes)> {
    let batch = |codec, bytes| {
        Builder::new()
            .compression(codec)
            .record(Timestamp::new(1), None, Some(&vec![0; bytes]))
            .finish()
    };
    let write = |batch, count| {
        Bytes::from(frame(&client::produce_request(NAME, vec![(0, &batch); count]), 9))
    };
    let packed = Compression::ALL[1..].iter().map(move |&codec| {
        (format!("Produce: the best compression of {codec:?}"), write(batch(codec, 60 << 20), 2))
    });
    packed
        .chain([("Produce: the most batches".into(), write(batch(Compression::None, 0), 1 << 16))])
}

fn is_accepted(frame: &[u8]) -> bool {
    let start = [&(frame.len() as u32).to_be_bytes(), &frame[..2]].concat();
    request_size(&start).is_ok() && Request::decode(Bytes::copy_from_slice(frame)).is_ok()
}

fn is_exact(frame: &[u8]) -> bool {
    is_accepted(frame) && !is_accepted(&frame[..frame.len() - 1])
}

impl Sample {
    fn encode(&self, write: impl FnOnce(&mut Writer)) -> Vec<u8> {
        let mut out = Default::default();
        write(&mut Writer { out: &mut out, flexible: self.is_flexible });
        out.into()
    }

    fn string(&self, text: &str) -> Vec<u8> {
        self.encode(|writer| writer.string(Some(text)))
    }

    fn first_string(&self, within: &Range<usize>) -> Option<Range<usize>> {
        let name = self.string(NAME);
        let at = self.frame[within.clone()].windows(name.len()).position(|it| it == name)?;
        Some(within.start + at..within.start + at + name.len())
    }

    fn longest_strings(&self) -> Option<Vec<u8>> {
        let (mut frame, mut rest) =
            (self.frame[..HEADER_BYTES].to_vec(), HEADER_BYTES..self.frame.len());
        while let Some(string) = self.first_string(&rest) {
            frame.extend(&self.frame[rest.start..string.start]);
            frame.extend(self.string(&"x".repeat(MAX_STRING_BYTES)));
            rest.start = string.end;
        }
        frame.extend(&self.frame[rest]);
        Some(frame).filter(|frame| *frame != self.frame && is_accepted(frame))
    }

    /// Where each list's count is, and its element.
    fn lists(&self) -> Vec<(usize, Range<usize>)> {
        let one = self.encode(|writer| writer.length(Some(1)));
        let counts =
            (HEADER_BYTES..self.frame.len()).filter(|&at| self.frame[at..].starts_with(&one));
        let lists = counts.filter_map(|at| {
            let start = at + one.len();
            let mut elements = (start + 1..=self.frame.len()).map(|end| start..end);
            let element =
                elements.find(|it| [2, 3].iter().all(|&n| is_exact(&self.repeat(at, it, n, 6))))?;
            // A single byte is a part of a string, or a flag.
            (element.len() > 1).then_some((at, element))
        });
        lists.collect()
    }

    /// The elements differ in their first string, and in the index or id that they begin with.
    fn repeat(
        &self,
        at: usize,
        element: &Range<usize>,
        count: usize,
        name_bytes: usize,
    ) -> Vec<u8> {
        let string = self.first_string(element);
        let before = &self.frame[element.start..string.as_ref().map_or(element.end, |it| it.start)];
        let mut frame =
            [&self.frame[..at], &self.encode(|writer| writer.length(Some(count)))].concat();
        for index in 0..count {
            match before.strip_prefix(&[0; 4]) {
                Some(rest) => frame.extend((index as u32).to_be_bytes().iter().chain(rest)),
                None => frame.extend(before),
            }
            if let Some(string) = &string {
                frame.extend(self.string(&format!("{index:0name_bytes$}")));
                frame.extend(&self.frame[string.end..element.end]);
            }
        }
        frame.extend(&self.frame[element.end..]);
        frame
    }
}
