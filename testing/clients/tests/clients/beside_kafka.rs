//! Where the protocol's documents are unclear, Apache Kafka 4.4.0 is the specification.
//!
//! Each script goes to both brokers. The differences listed here are the ones that
//! docs/internals/beside-kafka.md explains.

mod groups;
mod log;
mod operations;
mod topics;
mod transactions;

macro_rules! scripts {
    ($($module:ident::$script:ident $known:expr;)*) => {
        pub const SCRIPTS: &[hawser_clients::Script] = &[$($module::$script),*];

        $(#[test]
        fn $script() -> anyhow::Result<()> {
            hawser_clients::compare($module::$script, &$known)
        })*
    };
}

scripts! {
    log::producing [
        ("", "log_start_offset"),
        ("a forged marker", "error_code"),
        ("an unknown codec", "error_code"),
        ("gzip that is not", "error_code"),
        ("from the far future", ""),
    ];
    log::idempotence [
        ("a first batch that does not start at 0", ""),
        ("a retry of the sixth last", "error_code"),
        ("a retry of the sixth last", "base_offset"),
        ("", "log_start_offset"),
        ("", "log_append_time_ms"),
    ];
    log::reading [("", "aborted_transactions")];
    topics::creating_growing_and_deleting [
        ("a colliding name", "error_code"),
        ("one name twice", "topics.1"),
    ];
    topics::settings [("an unknown operation", "error_code")];
    operations::moves_and_elections [];
    groups::a_classic_group [("", "protocol_name")];
    groups::a_group_that_the_broker_assigns [
        ("", "protocol_name"),
        ("a heartbeat in an unknown group", "error_code"),
        ("joining", "heartbeat_interval_ms"),
        ("joining", "member_epoch"),
        ("empty, described as a consumer group", "_epoch"),
    ];
    transactions::the_first_protocol [
        ("", "coordinator_epoch"),
        ("open, described", "topics.1.partitions"),
    ];
    transactions::the_second_protocol [
        ("", "coordinator_epoch"),
        ("open, described", "topics.1.partitions"),
        ("aborting what is committed", "error_code"),
    ];
}
