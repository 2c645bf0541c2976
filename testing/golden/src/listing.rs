//! Lists a format's schemas as they stand at one feature level.

use std::collections::BTreeSet;

use hawser_format::{FeatureLevel, Field, Shape};

pub fn listing(root: Shape, level: FeatureLevel) -> String {
    let mut listing = Listing { level: level.get(), definitions: BTreeSet::new() };
    let root = listing.name_of(root);
    let definitions = String::from_iter(listing.definitions);
    format!("{root}, at feature level {level}\n\n{definitions}\nSamples:\n")
}

struct Listing {
    level: u16,
    definitions: BTreeSet<String>,
}

impl Listing {
    /// Also notes the definition of every named type within `shape`.
    fn name_of(&mut self, shape: Shape) -> String {
        let (name, definition) = match shape {
            Shape::Integer { name, .. } => return name.into(),
            Shape::Bool => return "bool".into(),
            Shape::Text => return "text".into(),
            Shape::Bytes(None) => return "bytes".into(),
            Shape::Bytes(Some(length)) => return format!("{length} bytes"),
            Shape::Option(inner) => return format!("{}?", self.name_of(*inner)),
            Shape::List(item) => return format!("[{}]", self.name_of(*item)),
            Shape::Array(item, length) => return format!("[{}; {length}]", self.name_of(*item)),
            Shape::Tuple(values) => return format!("({})", self.names_of(values)),
            Shape::Newtype(name, inner) => (name, format!(" = {}\n", self.name_of(*inner))),
            Shape::Fixed(name, fields) => {
                let field = |&(name, shape)| format!("    {name}: {}\n", self.name_of(shape));
                (name, format!(" = fixed\n{}", String::from_iter(fields.iter().map(field))))
            }
            Shape::Struct(name, fields) => (name, format!(" = struct\n{}", self.fields(fields))),
            Shape::Enum(name, variants) => {
                assert!(variants.is_sorted_by(|a, b| a.number < b.number), "{name}'s must ascend");
                let mut text = String::from(" = enum\n");
                let level = self.level;
                for variant in variants.iter().filter(|variant| variant.since <= level) {
                    let values = self.names_of(variant.values);
                    text += &format!("    {} {}({values})\n", variant.number, variant.name);
                }
                (name, text)
            }
        };
        self.definitions.insert(format!("{name}{definition}"));
        name.into()
    }

    fn names_of(&mut self, shapes: &[Shape]) -> String {
        Vec::from_iter(shapes.iter().map(|shape| self.name_of(*shape))).join(", ")
    }

    fn fields(&mut self, fields: &[Field]) -> String {
        assert!(fields.is_sorted_by(|a, b| a.number < b.number), "must ascend: {fields:?}");
        let level = self.level;
        let line =
            |it: &Field| format!("    {} {}: {}\n", it.number, it.name, self.name_of(it.shape));
        fields.iter().filter(|field| field.since <= level).map(line).collect()
    }
}
