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
    fellow_writer_holds_up_a_transaction
    lossy_link_fences_a_broker
    many_segments_stall_the_disk
    given_up_batch_tears_a_transaction
}

expected_failures! { expect_failure_on_capped_devices:
}
