//! The golden files of levels 2 and 3 have samples of every field and variant that those could store.

use hawser_controller::{ENTRY_SHAPE, SNAPSHOT_SHAPE};
use hawser_model::ReplicaId;

use super::*;
use crate::old::schema::{self, Checkpoint, Entry};

fn samples(name: &str) -> Vec<Bytes> {
    let from_hexadecimal = |line: &str| {
        let byte = |at| u8::from_str_radix(line.get(at..at + 2)?, 16).ok();
        (0..line.len().max(1)).step_by(2).map(byte).collect()
    };
    let read = |level| std::fs::read_to_string(format!("tests/golden/{name}.{level}.txt")).unwrap();
    let samples = Vec::from_iter([2, 3].map(read).concat().lines().filter_map(from_hexadecimal));
    assert!(samples.len() > 4);
    samples
}

/// Checks what a reader of this shape would, for types that their crate keeps private.
fn assert_fits(value: &Value, shape: Shape) {
    let all = |items: &[Value], shapes: Vec<Shape>| {
        assert_eq!(items.len(), shapes.len(), "{value:?}");
        items.iter().zip(shapes).for_each(|(item, shape)| assert_fits(item, shape));
    };
    match (shape, value) {
        (Shape::Integer { min, max, .. }, &Value::Integer(it)) => {
            assert!(it >= min.into() && it <= max.into())
        }
        (Shape::Bool, Value::Bool(_))
        | (Shape::Text, Value::Text(_))
        | (Shape::Bytes(_), Value::Bytes(_))
        | (Shape::Option(_), Value::Null) => {}
        (Shape::Option(inner) | Shape::Newtype(_, inner), _) => assert_fits(value, *inner),
        (Shape::List(inner), Value::Array(items)) => all(items, vec![*inner; items.len()]),
        (Shape::Array(inner, count), Value::Array(items)) => all(items, vec![*inner; count]),
        (Shape::Tuple(shapes), Value::Array(items)) => all(items, shapes.to_vec()),
        (Shape::Fixed(_, parts), Value::Array(items)) => {
            all(items, parts.iter().map(|it| it.1).collect())
        }
        (Shape::Struct(name, known), Value::Map(found)) => {
            let is_found = |number: u8| found.iter().any(|(key, _)| *key == number.into());
            let (present, absent): (Vec<_>, Vec<_>) =
                known.iter().copied().partition(|it| is_found(it.number));
            absent.iter().for_each(|it| assert!(it.since > 0, "an old {name} lacks {}", it.name));
            all(
                &Vec::from_iter(found.iter().map(|it| it.1.clone())),
                present.iter().map(|it| it.shape).collect(),
            );
        }
        (Shape::Enum(_, variants), _) => {
            let items = value.as_array().map_or(std::slice::from_ref(value), |it| it);
            let variant = variants.iter().find(|it| items[0] == it.number.into()).unwrap();
            all(&items[1..], variant.values.to_vec());
        }
        _ => panic!("{value:?} is no {shape:?}"),
    }
}

#[test]
fn every_field_and_variant_of_the_old_levels_is_read_and_converted() {
    let shapes = [
        ("log-entry", ENTRY_SHAPE),
        ("snapshot", SNAPSHOT_SHAPE),
        ("producer-state", ProducerState::PART_SHAPE),
    ];
    for (name, shape) in shapes {
        for sample in samples(name) {
            let converted = convert(&sample, shape).unwrap();
            assert_fits(&ciborium::from_reader(&converted[1..]).unwrap(), shape);
        }
    }
    samples("entry").iter().for_each(|it| _ = schema::decode::<Entry>(it).unwrap());
    samples("checkpoint").iter().for_each(|it| _ = schema::decode::<Checkpoint>(it).unwrap());
}

fn at_level_3(value: &Value) -> Bytes {
    [&[3], &encode(value).unwrap()[1..]].concat().into()
}

#[test]
fn an_id_that_a_salvage_at_level_2_may_have_skipped_does_not_count_as_issued() {
    let empty = hawser_format::encode(&Cluster::default(), FeatureLevel::new(2));
    let (mut old, last) = (parse(&empty).unwrap(), (1_u64 << 32) + 9);
    set(&mut old, 12, last.into());
    set(&mut old, 14, 2.into());

    let cluster = metadata(&[at_level_3(&old)]).unwrap();

    assert!(cluster.has_issued(ReplicaId::new(last)) && !cluster.has_issued(ReplicaId::new(8)));
}

#[test]
fn the_checksum_of_an_index_page_follows_its_new_level() {
    let (old_page, checksums) = (Bytes::from_static(&[3, 0x40]), |sum: u32| {
        fields([list([]), list([list([0.into(), sum.into()])])])
    });
    let sum = |level: u32| (0x0100_0193 ^ level).wrapping_mul(0x0100_0193) ^ 0x40;
    let mut old = parse(&samples("producer-state")[0]).unwrap();
    set(&mut old.as_array_mut().unwrap()[0], 12, checksums(sum(3)));
    let new_page = page(&old_page).unwrap();

    let new = producer_state(&[at_level_3(&old)], &[old_page], &[new_page]).unwrap();

    let mut new: Value = ciborium::from_reader(&new[0][1..]).unwrap();
    assert_eq!(field(&mut new.as_array_mut().unwrap()[0], 12), Some(&mut checksums(sum(4))));
}
