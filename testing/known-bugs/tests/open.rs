//! One test for each script. A test has its script's name, which says what goes wrong.

macro_rules! scripts {
    ($expect:ident: $($script:ident)*) => {$(
        #[test]
        fn $script() -> anyhow::Result<()> {
            hawser_known_bugs::$expect(stringify!($script))
        }
    )*};
}

scripts! { expect_success:
    bare_mount_point_passes_for_a_new_disk
    hung_controller_disk_cannot_be_replaced
    hung_disk_cannot_be_replaced
    hung_disks_excuse_each_other
    hung_opening_cannot_be_replaced
    hung_opening_of_the_only_disk
    idle_transactional_ids_fill_a_coordinator
    listed_mount_point_passes_for_a_new_disk
    no_controller_reaches_every_broker
    repair_gives_way_to_other_programs
    run_of_losses_fences_a_broker
    run_of_lost_answers_fences_a_broker
    status_is_healthy_amid_a_change_of_address
    tunnel_hides_a_blocked_link
}

scripts! { expect_failure:
    impatient_consumer_gets_nothing_from_a_slow_disk
    standbys_that_cannot_talk_pass_for_healthy
}
