//! Random mixes of every fault, while an operator keeps moving replicas.

const ROUNDS: u32 = 8;

macro_rules! seeds {
    ($($name:ident = $seed:literal,)*) => {$(
        #[test]
        fn $name() -> anyhow::Result<()> {
            hawser_torture::trial::random($seed, ROUNDS, Default::default()).map(|summary| println!("{summary}"))
        }
    )*};
}

seeds! {
    seed_1 = 1,
    seed_2 = 2,
    seed_3 = 3,
    seed_4 = 4,
    seed_5 = 5,
    seed_6 = 6,
    seed_7 = 7,
    seed_8 = 8,
}
