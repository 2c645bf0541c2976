//! Tiered storage's operations over a store in memory, beside a plain list of the same batches.

mod costs;
mod doubts;
mod faults;
mod formats;
mod losses;
mod rig;
mod twin;
