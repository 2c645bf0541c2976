//! Makes encoded samples of a format from its shape alone.

use hawser_format::{FeatureLevel, Shape};
use minicbor::Encoder;

/// Encoded values that between them have every field and variant of `shape` at `level`, and each
/// optional value both present and absent. They also make good seeds for a fuzzer.
pub fn samples(shape: Shape, level: FeatureLevel) -> Vec<Vec<u8>> {
    samples_at(shape, level.get(), 1)
}

/// `place` differs between neighbouring values, so that swapping two of them changes the bytes.
fn samples_at(shape: Shape, level: u16, place: u8) -> Vec<Vec<u8>> {
    let of = |shape: &Shape, place: usize| samples_at(*shape, level, place as u8);
    let each =
        |shapes: &[Shape]| Vec::from_iter(shapes.iter().zip(1..).map(|(it, nth)| of(it, nth)));
    let array = |length: usize| cbor(|to| to.array(length as u64).is_ok());
    match shape {
        Shape::Integer { min: min @ 2.., .. } => vec![cbor(|to| to.i64(min).is_ok())],
        Shape::Integer { .. } => vec![cbor(|to| to.u8(place).is_ok())],
        Shape::Bool => vec![cbor(|to| to.bool(true).is_ok())],
        Shape::Text => vec![cbor(|to| to.str(&place.to_string()).is_ok())],
        Shape::Bytes(length) => {
            vec![cbor(|to| to.bytes(&vec![place; length.unwrap_or(1)]).is_ok())]
        }
        Shape::Newtype(_, inner) => of(inner, place.into()),
        Shape::Option(inner) => {
            [of(inner, place.into()), vec![cbor(|to| to.null().is_ok())]].concat()
        }
        Shape::List(item) => joined(array(1), &[of(item, place.into())]),
        Shape::Array(item, length) => joined(array(length), &each(&vec![*item; length])),
        Shape::Tuple(values) => joined(array(values.len()), &each(values)),
        Shape::Fixed(_, fields) => {
            joined(array(fields.len()), &each(&Vec::from_iter(fields.iter().map(|it| it.1))))
        }
        Shape::Struct(_, fields) => {
            let fields = fields.iter().filter(|field| field.since <= level).map(|field| {
                // A field that was added later is left out when it has its default value, so only
                // the first sample of an optional one is used.
                let mut values = of(&field.shape, usize::from(field.number) + 1);
                values.retain(|value| field.since == 0 || *value != cbor(|to| to.null().is_ok()));
                joined(cbor(|to| to.u8(field.number).is_ok()), &[values])
            });
            let fields = Vec::from_iter(fields);
            joined(cbor(|to| to.map(fields.len() as u64).is_ok()), &fields)
        }
        Shape::Enum(_, variants) => (variants.iter().filter(|variant| variant.since <= level))
            .flat_map(|variant| {
                let number = cbor(|to| to.u8(variant.number).is_ok());
                match variant.values.len() {
                    0 => vec![number],
                    count => joined([array(1 + count), number].concat(), &each(variant.values)),
                }
            })
            .collect(),
    }
}

/// As few sequences of `head` and one sample of each part as will use every sample of every part.
fn joined(head: Vec<u8>, parts: &[Vec<Vec<u8>>]) -> Vec<Vec<u8>> {
    let count = parts.iter().map(Vec::len).max().unwrap_or(1);
    let nth = |nth: usize| parts.iter().flat_map(move |part| &part[nth % part.len()]);
    (0..count).map(|it| head.iter().chain(nth(it)).copied().collect()).collect()
}

fn cbor(write: impl FnOnce(&mut Encoder<Vec<u8>>) -> bool) -> Vec<u8> {
    let mut encoder = Encoder::new(Vec::new());
    assert!(write(&mut encoder));
    encoder.into_writer()
}
