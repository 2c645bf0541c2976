//! The formats of the standard library's types, and of feature levels.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::reader::{ARRAY, FALSE, NULL, NUMBER, SHORT};
use crate::{FeatureLevel, FeatureLevels, Format, Reader, Shape, Unreadable, Writer, schema};

/// A list is given room for no more than this before its items have been read.
const TRUSTED_BYTES: usize = 64 << 10;

/// Bytes that are written as one string, where `[u8; N]` is written as `N` numbers.
pub struct Octets<const N: usize>(pub [u8; N]);

/// Implements [`Format`] from a shape, an expression that writes and an expression that reads.
macro_rules! format_of {
    ($([$($generics:tt)*] $type:ty: $shape:expr, |$it:pat_param, $to:ident| $write:expr,
        |$from:ident| $read:expr;)*) => {$(
        impl<$($generics)*> Format for $type {
            const SHAPE: Shape = $shape;

            #[inline]
            fn write(&self, $to: &mut Writer) {
                let $it = self;
                let _ = $write;
            }

            #[inline]
            fn read($from: &mut Reader) -> Result<Self, Unreadable> {
                Ok($read)
            }
        }
    )*};
}

macro_rules! integers {
    ($($type:ident),*) => {$(format_of! {
        [] $type: Shape::Integer {
            name: stringify!($type), min: $type::MIN as i64, max: $type::MAX as u64,
        }, |it, to| to.cbor.$type(*it), |from| match from.take_short(NUMBER, SHORT) {
            Some(number) => number.into(),
            None => from.cbor.$type()?,
        };
    })*};
}

integers!(u8, u16, u32, u64, i16, i32, i64);

format_of! {
    [] usize: u64::SHAPE, |it, to| to.cbor.u64(*it as u64), |from| narrow(from.cbor.u64()?)?;
    [] NonZero<u32>: Shape::Integer { name: "nonzero u32", min: 1, max: u32::MAX as u64 },
        |it, to| it.get().write(to), |from| narrow(from.cbor.u32()?)?;
    [] NonZero<u64>: Shape::Integer { name: "nonzero u64", min: 1, max: u64::MAX },
        |it, to| it.get().write(to), |from| narrow(from.cbor.u64()?)?;
    [] bool: Shape::Bool, |it, to| to.cbor.bool(*it),
        |from| from.take_short(FALSE, 2).ok_or(Unreadable::Malformed)? == 1;
    [] (): Shape::Tuple(&[]), |_, to| to.begin_array(0), |from| from.begin_array(0)?;

    [] String: Shape::Text, |it, to| to.cbor.str(it), |from| from.cbor.str()?.into();
    [] Arc<str>: Shape::Text, |it, to| to.cbor.str(it), |from| from.cbor.str()?.into();
    [] Bytes: Shape::Bytes(None), |it, to| to.cbor.bytes(it),
        |from| Bytes::copy_from_slice(from.cbor.bytes()?);
    [const N: usize] Octets<N>: Shape::Bytes(Some(N)), |it, to| to.cbor.bytes(&it.0),
        |from| Octets(narrow(from.cbor.bytes()?)?);
    [] Ipv4Addr: Octets::<4>::SHAPE, |it, to| Octets(it.octets()).write(to),
        |from| Octets::<4>::read(from)?.0.into();
    [] Ipv6Addr: Octets::<16>::SHAPE, |it, to| Octets(it.octets()).write(to),
        |from| Octets::<16>::read(from)?.0.into();

    [T: Format] Box<T>: T::SHAPE, |it, to| T::write(it, to), |from| T::read(from)?.into();
    [T: Format] Arc<T>: T::SHAPE, |it, to| T::write(it, to), |from| T::read(from)?.into();
    [T: Format] VecDeque<T>: Vec::<T>::SHAPE, |it, to| to.list(it.iter()),
        |from| Vec::read(from)?.into();
    [T: Format + Ord] BTreeSet<T>: Vec::<T>::SHAPE, |it, to| to.list(it.iter()),
        |from| Vec::read(from)?.into_iter().collect();
    [K: Format + Ord, V: Format] BTreeMap<K, V>: Vec::<(K, V)>::SHAPE,
        |it, to| {
            to.begin_array(it.len());
            it.iter().for_each(|(key, value)| write_pair(key, value, to))
        },
        |from| Vec::<(K, V)>::read(from)?.into_iter().collect();

    [A: Format, B: Format] (A, B): Shape::Tuple(&[A::SHAPE, B::SHAPE]),
        |(first, second), to| write_pair(first, second, to),
        |from| from.begin_array(2).and_then(|()| Ok((A::read(from)?, B::read(from)?)))?;
    [T: Format] Range<T>: <(T, T)>::SHAPE, |it, to| write_pair(&it.start, &it.end, to),
        |from| Format::read(from).map(|(start, end)| start..end)?;
}

schema! {
    enum IpAddr { 0 V4(address: Ipv4Addr), 1 V6(address: Ipv6Addr) }
}

fn narrow<Wide, Narrow: TryFrom<Wide>>(value: Wide) -> Result<Narrow, Unreadable> {
    value.try_into().map_err(|_| Unreadable::Malformed)
}

fn write_pair(first: &impl Format, second: &impl Format, to: &mut Writer) {
    to.begin_array(2);
    first.write(to);
    second.write(to);
}

impl<T: Format> Format for Vec<T> {
    const SHAPE: Shape = Shape::List(&T::SHAPE);

    fn write(&self, to: &mut Writer) {
        to.list(self.iter());
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        let length: usize = narrow(from.begin_list()?)?;
        let mut items = Vec::with_capacity(length.min(TRUSTED_BYTES / size_of::<T>().max(1)));
        for _ in 0..length {
            items.push(T::read(from)?);
        }
        Ok(items)
    }
}

/// A list that usually has one item, which then takes no allocation.
impl<T: Format> Format for SmallVec<[T; 1]> {
    const SHAPE: Shape = Vec::<T>::SHAPE;

    fn write(&self, to: &mut Writer) {
        to.list(self.iter());
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        match from.take_short(ARRAY + 1, 1) {
            Some(_) => Ok(Self::from_buf([T::read(from)?])),
            None => Vec::read(from).map(Self::from_vec),
        }
    }
}

impl<T: Format + Copy + Default, const N: usize> Format for [T; N] {
    const SHAPE: Shape = Shape::Array(&T::SHAPE, N);

    fn write(&self, to: &mut Writer) {
        to.list(self.iter());
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        from.begin_array(N)?;
        let mut items = [T::default(); N];
        for item in &mut items {
            *item = T::read(from)?;
        }
        Ok(items)
    }
}

impl<T: Format> Format for Option<T> {
    const SHAPE: Shape = {
        assert!(!matches!(T::SHAPE, Shape::Option(_)), "Some(None) would be read as None");
        Shape::Option(&T::SHAPE)
    };

    #[inline]
    fn write(&self, to: &mut Writer) {
        match self {
            Some(value) => value.write(to),
            None => drop(to.cbor.null()),
        }
    }

    #[inline]
    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        match from.take_short(NULL, 1) {
            Some(_) => Ok(None),
            None => T::read(from).map(Some),
        }
    }
}

impl<T: Format, E: Format> Format for Result<T, E> {
    const SHAPE: Shape = Shape::Enum(
        "Result",
        &[
            crate::Variant { number: 0, name: "Ok", since: 0, values: &[T::SHAPE] },
            crate::Variant { number: 1, name: "Err", since: 0, values: &[E::SHAPE] },
        ],
    );

    fn write(&self, to: &mut Writer) {
        match self {
            Ok(value) => write_pair(&0_u8, value, to),
            Err(error) => write_pair(&1_u8, error, to),
        }
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        match from.begin_variant()? {
            (0, 1) => T::read(from).map(Ok),
            (1, 1) => E::read(from).map(Err),
            (number, _) => Err(Unreadable::UnknownVariant { of: "Result", number }),
        }
    }
}

impl Format for Duration {
    const SHAPE: Shape = Shape::Fixed(
        "Duration",
        &[
            ("seconds", u64::SHAPE),
            ("nanoseconds", Shape::Integer { name: "u32", min: 0, max: 999_999_999 }),
        ],
    );

    fn write(&self, to: &mut Writer) {
        write_pair(&self.as_secs(), &self.subsec_nanos(), to);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        match Format::read(from)? {
            (seconds, nanos @ ..1_000_000_000) => Ok(Self::new(seconds, nanos)),
            _ => Err(Unreadable::Malformed),
        }
    }
}

/// A single level in stored or sent data is one that is in force, so a build that does not support
/// it must not go on with that data.
impl Format for FeatureLevel {
    const SHAPE: Shape = Shape::Integer {
        name: "feature level",
        min: Self::OLDEST.get() as i64,
        max: u16::MAX as u64,
    };

    fn write(&self, to: &mut Writer) {
        self.get().write(to);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        let level = Self::new(u16::read(from)?);
        FeatureLevels::SUPPORTED.contains(level).then_some(level).ok_or(Unreadable::Level(level))
    }
}

impl Format for FeatureLevels {
    const SHAPE: Shape = <(u16, u16)>::SHAPE;

    fn write(&self, to: &mut Writer) {
        (self.oldest.get(), self.newest.get()).write(to);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        let (oldest, newest) = Format::read(from)?;
        Ok(Self { oldest: FeatureLevel::new(oldest), newest: FeatureLevel::new(newest) })
    }
}

/// A field that stored records may still have, and whose value means nothing any more. It is never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Obsolete;

impl Format for Obsolete {
    const SHAPE: Shape = Shape::Fixed("Obsolete", &[]);

    fn write(&self, to: &mut Writer) {
        to.begin_array(0);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        Ok(from.cbor.skip().map(|()| Self)?)
    }
}
