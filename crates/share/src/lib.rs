//! What has become of each record of one partition, for one share group: Kafka's `SharePartition`.
//!
//! A [`Delivery`] is a state machine over ranges of offsets. It reads no log and no clock. The
//! partition's leader tells it where the batches are, and has its [`Snapshot`]s stored.

mod acknowledgement;
mod claim;
mod delivery;
mod rules;
mod runs;
mod snapshot;

pub use acknowledgement::{Acknowledgements, Kind, Refusal};
pub use claim::{Acquired, Claim};
pub use delivery::Delivery;
pub use rules::Rules;
pub use runs::Holder;
pub use snapshot::{Cause, Letters, Snapshot, Stretch};
