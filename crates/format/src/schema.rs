//! Schemas: the declarations of formats.

/// A format as data, from which golden files are made.
#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// An integer from `min` to `max`.
    Integer {
        name: &'static str,
        min: i64,
        max: u64,
    },
    Bool,
    Text,
    /// A string of bytes, of this length if the length is fixed.
    Bytes(Option<usize>),
    Option(&'static Shape),
    List(&'static Shape),
    /// This many values of one shape.
    Array(&'static Shape, usize),
    Tuple(&'static [Shape]),
    Newtype(&'static str, &'static Shape),
    Fixed(&'static str, &'static [(&'static str, Shape)]),
    Struct(&'static str, &'static [Field]),
    Enum(&'static str, &'static [Variant]),
}

#[derive(Clone, Copy, Debug)]
pub struct Field {
    pub number: u8,
    pub name: &'static str,
    /// The feature level that added it. If it has always been there, 0, or 1 if it is optional.
    pub since: u16,
    pub shape: Shape,
}

#[derive(Clone, Copy, Debug)]
pub struct Variant {
    pub number: u8,
    pub name: &'static str,
    /// The feature level that added it, or 0 if it has always been there.
    pub since: u16,
    pub values: &'static [Shape],
}

/// Declares the formats of types, and implements [`Format`](crate::Format) for them.
///
/// It must list every field and variant with its type, so a change to a Rust type does not compile
/// until its author has decided what becomes of the format.
///
/// ```
/// struct Berth { ship: ShipId, at: Point, cargo: Cargo, pilot: Option<String>, wind: u8 }
/// struct ShipId(u64);
/// struct Point { x: i32, y: i32 }
/// enum Cargo { Empty, Grain(u32), Boxes { count: u32 }, Ore(u32) }
///
/// hawser_format::schema! {
///     struct Berth {
///         0 ship: ShipId, 1 at: Point, 2 cargo: Cargo,
///         3 pilot: Option<String> [since 5],
///         4 wind: u8 [since 5, ignorable],
///     }
///     newtype ShipId(u64)
///     fixed Point { x: i32, y: i32 }
///     enum Cargo { 0 Empty, 1 Grain(tons: u32), 2 Boxes { 0 count: u32 }, 3 Ore(tons: u32) [since 5] }
/// }
/// ```
///
/// | kind | written as | may gain |
/// |---|---|---|
/// | `struct` | a map from its fields' numbers, which must ascend, to their values | fields |
/// | `enum` | the variant's number, with its values if it has any | variants, and fields in a variant with braces |
/// | `fixed` | an array. It is for pairs, and for values on the hot path | nothing |
/// | `newtype` | its one field | nothing |
/// | `converted T(U)` | a `U`, by way of `From<&T> for U` and `From<U> for T` | whatever `U` may |
///
/// A field with `since` is left out while it has its default value, and is given that value when it
/// is missing. At an earlier level any other value is an error, or is dropped if the field is
/// `ignorable`. Only a field whose reader can do without it may be ignorable. A field marked
/// `[optional]` is left out in the same way, at every level.
#[macro_export]
macro_rules! schema {
    ($($kind:ident $name:ident $body:tt)*) => {$(
        impl $crate::Format for $name {
            $crate::schema!(@$kind $name $body);
        }
    )*};

    (@newtype $name:ident ($inner:ty)) => {
        const SHAPE: $crate::Shape =
            $crate::Shape::Newtype(stringify!($name), &<$inner as $crate::Format>::SHAPE);

        #[inline]
        fn write(&self, to: &mut $crate::Writer) {
            <$inner as $crate::Format>::write(&self.0, to);
        }

        #[inline]
        fn read(from: &mut $crate::Reader) -> Result<Self, $crate::Unreadable> {
            <$inner as $crate::Format>::read(from).map(Self)
        }
    };

    (@converted $name:ident ($stored:ty)) => {
        const SHAPE: $crate::Shape = <$stored as $crate::Format>::SHAPE;

        fn write(&self, to: &mut $crate::Writer) {
            $crate::Format::write(&<$stored>::from(self), to);
        }

        fn read(from: &mut $crate::Reader) -> Result<Self, $crate::Unreadable> {
            <$stored as $crate::Format>::read(from).map(Self::from)
        }
    };

    (@fixed $name:ident { $($field:ident: $type:ty),* $(,)? }) => {
        const SHAPE: $crate::Shape = $crate::Shape::Fixed(
            stringify!($name),
            &[$((stringify!($field), <$type as $crate::Format>::SHAPE)),*],
        );

        #[inline]
        fn write(&self, to: &mut $crate::Writer) {
            to.begin_array([$(stringify!($field)),*].len());
            $(<$type as $crate::Format>::write(&self.$field, to);)*
        }

        #[inline]
        fn read(from: &mut $crate::Reader) -> Result<Self, $crate::Unreadable> {
            from.begin_array([$(stringify!($field)),*].len())?;
            Ok(Self { $($field: <$type as $crate::Format>::read(from)?),* })
        }
    };

    (@struct $name:ident {
        $($number:literal $field:ident: $type:ty $([$($since:tt)*])?),* $(,)?
    }) => {
        const SHAPE: $crate::Shape = $crate::schema!(
            @fields_shape $name $($number $field $type [$($($since)*)?])*
        );

        #[inline]
        fn write(&self, to: &mut $crate::Writer) {
            let Self { $($field),* } = self;
            $crate::schema!(@write_fields to $name $($number $field [$($($since)*)?])*);
        }

        #[inline]
        fn read(from: &mut $crate::Reader) -> Result<Self, $crate::Unreadable> {
            $crate::schema!(@read_fields from $name $($number $field $type [$($($since)*)?])*);
            Ok(Self { $($field),* })
        }
    };

    (@enum $name:ident {$(
        $tag:literal $variant:ident
        $(($($value:ident: $value_type:ty),*))?
        $({ $($number:literal $field:ident: $type:ty $([$($since:tt)*])?),* $(,)? })?
        $([since $level:literal])?
    ),* $(,)?}) => {
        const SHAPE: $crate::Shape = $crate::Shape::Enum(stringify!($name), &[$($crate::Variant {
            number: $tag,
            name: stringify!($variant),
            since: $crate::schema!(@level $(since $level)?),
            values: &[
                $($(<$value_type as $crate::Format>::SHAPE),*)?
                $($crate::schema!(@fields_shape $variant $($number $field $type [$($($since)*)?])*))?
            ],
        }),*]);

        #[inline]
        fn write(&self, to: &mut $crate::Writer) {
            match self {$(
                Self::$variant $(($($value),*))? $({ $($field),* })? => {
                    $(to.require_level($level, stringify!($name::$variant));)?
                    to.begin_variant($tag, $crate::schema!(@count $($($value)*)? $([$($field)*])?));
                    $($($crate::Format::write($value, to);)*)?
                    $($crate::schema!(@write_fields to $variant $($number $field [$($($since)*)?])*);)?
                }
            )*}
        }

        #[inline]
        fn read(from: &mut $crate::Reader) -> Result<Self, $crate::Unreadable> {
            let (number, values) = from.begin_variant()?;
            match number {
                $($tag if values == $crate::schema!(@count $($($value)*)? $([$($field)*])?) => {
                    $($(let $value = <$value_type as $crate::Format>::read(from)?;)*)?
                    $($crate::schema!(@read_fields from $variant $($number $field $type [$($($since)*)?])*);)?
                    Ok(Self::$variant $(($($value),*))? $({ $($field),* })?)
                })*
                _ => Err($crate::Unreadable::UnknownVariant { of: stringify!($name), number }),
            }
        }
    };

    (@fields_shape $name:ident $($number:literal $field:ident $type:ty [$($since:tt)*])*) => {
        $crate::Shape::Struct(stringify!($name), &[$($crate::Field {
            number: $number,
            name: stringify!($field),
            since: $crate::schema!(@level $($since)*),
            shape: <$type as $crate::Format>::SHAPE,
        }),*])
    };

    (@write_fields $to:ident $name:ident $($number:literal $field:ident $since:tt)*) => {
        let count = 0 $(+ usize::from($crate::schema!(@is_written $to $name $field $since)))*;
        $to.begin_fields(count);
        $(if $crate::schema!(@is_written $to $name $field $since) {
            <u8 as $crate::Format>::write(&$number, $to);
            $crate::Format::write($field, $to);
        })*
    };

    (@is_written $to:ident $name:ident $field:ident []) => { true };
    (@is_written $to:ident $name:ident $field:ident [optional]) => { !$crate::is_default($field) };
    (@is_written $to:ident $name:ident $field:ident [since $level:literal]) => {
        !$crate::is_default($field) && $to.require_level($level, stringify!($name::$field))
    };
    (@is_written $to:ident $name:ident $field:ident [since $level:literal, ignorable]) => {
        !$crate::is_default($field) && $to.has_level($level)
    };

    (@read_fields $from:ident $name:ident $($number:literal $field:ident $type:ty [$($since:tt)*])*) => {
        let mut fields = $from.begin_fields(stringify!($name))?;
        $(let $field: $type = $crate::schema!(@read_field fields $from $number $($since)*)?;)*
        fields.finish($from)?;
    };

    (@read_field $fields:ident $from:ident $number:literal) => { $fields.required($from, $number) };
    (@read_field $fields:ident $from:ident $number:literal $($mark:tt)+) => {
        $fields.or_default($from, $number)
    };

    (@level) => { 0 };
    (@level optional) => { 1 };
    (@level since $level:literal $(, ignorable)?) => { $level };

    (@count) => { 0 };
    (@count $first:tt $($rest:tt)*) => { 1 + $crate::schema!(@count $($rest)*) };
}

#[doc(hidden)]
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
