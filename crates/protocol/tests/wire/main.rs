//! The codecs, from outside: against an independent implementation, and against hostile bytes.

mod batches;
mod fingerprints;
mod frames;
mod fuzz;
mod limits;
mod peers;
mod samples;
