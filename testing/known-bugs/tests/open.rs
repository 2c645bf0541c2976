//! One expected failure for each script. A test has its script's name, which says what goes wrong.

use hawser_known_bugs::expect_failure;

macro_rules! expected_failures {
    ($expect:ident: $($script:ident)*) => {$(
        #[test]
        fn $script() -> anyhow::Result<()> {
            $expect(stringify!($script))
        }
    )*};
}

expected_failures! { expect_failure:
    hung_disks_excuse_each_other
    idle_transactional_ids_fill_a_coordinator
    lossy_link_fences_a_broker
}
