//! One expected failure for each script. A test has its script's name, which says what goes wrong.

use hawser_known_bugs::{expect_failure, expect_failure_on_capped_devices};

macro_rules! expected_failures {
    ($expect:ident: $($script:ident)*) => {$(
        #[test]
        fn $script() -> anyhow::Result<()> {
            $expect(stringify!($script))
        }
    )*};
}

expected_failures! { expect_failure:
    lossy_link_fences_a_broker
    fellow_writer_holds_up_a_transaction
    dead_member_outlives_coordinator_changes
    full_disk_stays_full_after_delete
    full_disk_keeps_deleted_tenth
    full_disk_stops_retention_for_an_hour
    one_pattern_freezes_broker
    pattern_stalls_broker
    stored_patterns_stall_every_coordinator
    many_segments_stall_the_disk
    group_names_blow_up_metrics
    static_restarts_exhaust_memory
    tiny_heartbeats_exhaust_memory
    expiring_transactions_exhaust_memory
    one_heartbeat_converts_huge_group
    client_ids_escape_the_memory_budget
    idle_coordinator_says_it_is_full
    one_user_locks_others_out_of_their_groups
    given_up_batch_tears_a_transaction
}

expected_failures! { expect_failure_on_capped_devices:
    busy_disk_fills_with_expired_records
}
