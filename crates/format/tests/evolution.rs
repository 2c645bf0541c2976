//! What an older and a newer build make of each other's bytes.

use bytes::BytesMut;
use hawser_format::{FeatureLevel, FeatureLevels, Format, Reader, TooNew, Unreadable, Writer};

mod old {
    #[derive(Debug, PartialEq)]
    pub struct Berth {
        pub cargo: Option<Cargo>,
    }

    #[derive(Debug, PartialEq)]
    pub enum Cargo {
        Grain(u32),
    }

    hawser_format::schema! {
        struct Berth { 0 cargo: Option<Cargo> }
        enum Cargo { 0 Grain(tons: u32) }
    }
}

#[derive(Debug, Default, PartialEq)]
struct Berth {
    cargo: Option<Cargo>,
    pilot: String,
    wind: u8,
}

#[derive(Debug, PartialEq)]
enum Cargo {
    Grain(u32),
    Ore { tons: u32 },
}

hawser_format::schema! {
    struct Berth {
        0 cargo: Option<Cargo>, 1 pilot: String [since 3], 2 wind: u8 [since 3, ignorable],
    }
    enum Cargo { 0 Grain(tons: u32), 1 Ore { 0 tons: u32 } [since 3] }
}

fn pass<T: Format>(value: &impl Format, level: u16) -> Result<Result<T, Unreadable>, TooNew> {
    let mut bytes = BytesMut::new();
    let mut writer = Writer::new(&mut bytes, FeatureLevel::new(level));
    value.write(&mut writer);
    writer.finish()?;
    Ok(T::read(&mut Reader::new(&bytes)))
}

#[test]
fn builds_read_each_others_bytes_while_no_new_field_is_in_use() {
    let old = old::Berth { cargo: Some(old::Cargo::Grain(7)) };
    let new = Berth { cargo: Some(Cargo::Grain(7)), ..Berth::default() };
    assert_eq!(pass::<Berth>(&old, 2).unwrap().as_ref(), Ok(&new));
    assert_eq!(pass(&new, 2), Ok(Ok(old)));
}

#[test]
fn a_new_field_or_variant_cannot_be_written_at_an_old_level() {
    let piloted = Berth { pilot: "Ann".into(), ..Berth::default() };
    let ore = Berth { cargo: Some(Cargo::Ore { tons: 7 }), ..Berth::default() };
    for berth in [piloted, ore] {
        assert!(
            pass::<Berth>(&berth, 2).unwrap_err().to_string().contains("needs feature level 3")
        );
        assert_eq!(pass(&berth, 3), Ok(Ok(berth)));
    }
}

#[test]
fn an_ignorable_field_is_dropped_only_at_an_old_level() {
    let windy = Berth { wind: 9, ..Berth::default() };
    assert_eq!(pass(&windy, 2), Ok(Ok(old::Berth { cargo: None })));
    assert_eq!(pass(&windy, 3), Ok(Ok(windy)));
}

#[test]
fn an_old_build_refuses_a_field_or_variant_that_it_does_not_know() {
    let piloted = Berth { pilot: "Ann".into(), ..Berth::default() };
    let unknown = Unreadable::UnknownField { of: "Berth", number: 1 };
    assert_eq!(pass::<old::Berth>(&piloted, 3), Ok(Err(unknown)));

    let ore = Berth { cargo: Some(Cargo::Ore { tons: 7 }), ..Berth::default() };
    let unknown = Unreadable::UnknownVariant { of: "Cargo", number: 1 };
    assert_eq!(pass::<old::Berth>(&ore, 3), Ok(Err(unknown)));
}

#[test]
fn data_of_an_unsupported_level_is_refused_even_if_it_could_be_decoded() {
    for level in [FeatureLevel::OLDEST.get() - 1, FeatureLevel::NEWEST.get() + 1] {
        let bytes = hawser_format::encode(&7_u8, FeatureLevel::new(level));
        let refusal = Unreadable::Level(FeatureLevel::new(level));
        assert_eq!(hawser_format::decode::<u8>(&bytes), Err(refusal));
    }
}

#[test]
fn a_claimed_length_allocates_nothing() {
    let endless = [[0x9b].as_slice(), &[0x7f; 8]].concat();
    assert_eq!(Vec::<u64>::read(&mut Reader::new(&endless)), Err(Unreadable::Malformed));
}

#[test]
fn two_builds_agree_on_the_newest_level_that_both_support() {
    let build = |oldest, newest| FeatureLevels {
        oldest: FeatureLevel::new(oldest),
        newest: FeatureLevel::new(newest),
    };
    assert_eq!(build(2, 4).newest_in_common(build(3, 6)), Some(FeatureLevel::new(4)));
    assert_eq!(build(3, 6).newest_in_common(build(2, 4)), Some(FeatureLevel::new(4)));
    assert_eq!(build(2, 4).newest_in_common(build(5, 6)), None);
}
