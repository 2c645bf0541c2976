//! A crate's modules, without its tests, and which module defines each name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use syn::{Attribute, Ident, Item, ItemMod, UseTree};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ModuleId(usize);

const ROOT: ModuleId = ModuleId(0);

/// A type, trait, function, constant or macro, under the name that its own module gives it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Definition {
    pub module: ModuleId,
    pub name: String,
}

enum Target {
    Module(ModuleId),
    Item(Definition),
}

#[derive(Default)]
struct Module {
    name: String,
    parent: Option<ModuleId>,
    children: BTreeMap<String, ModuleId>,
    items: Vec<Item>,
    defined: BTreeSet<String>,
    imports: Vec<Import>,
}

/// One leaf of a `use` tree.
pub struct Import {
    /// The name that it brings into scope, or `None` for a glob.
    name: Option<String>,
    pub path: Vec<String>,
}

pub struct Crate {
    modules: Vec<Module>,
}

impl Crate {
    pub fn read(root_file: &Path) -> Result<Self> {
        let mut source =
            Self { modules: vec![Module { name: "crate".into(), ..Module::default() }] };
        source.fill(ROOT, parse(root_file)?, root_file.parent().context("no folder")?)?;
        Ok(source)
    }

    /// `folder` holds the files of the module's children.
    fn fill(&mut self, id: ModuleId, items: Vec<Item>, folder: &Path) -> Result<()> {
        for item in items {
            if let Item::Mod(child) = item {
                self.add_child(id, child, folder)?;
                continue;
            }
            let module = &mut self.modules[id.0];
            if let Item::Use(import) = &item {
                module.imports.extend(imports(&import.tree));
            }
            module.defined.extend(defined_name(&item).map(Ident::to_string));
            module.items.push(item);
        }
        Ok(())
    }

    fn add_child(&mut self, parent: ModuleId, child: ItemMod, folder: &Path) -> Result<()> {
        if only_for_tests(&child.attrs) {
            return Ok(());
        }
        let (id, short_name) = (ModuleId(self.modules.len()), child.ident.to_string());
        let folder = folder.join(&short_name);
        let items = match child.content {
            Some((_, items)) => items,
            None if folder.join("mod.rs").exists() => parse(&folder.join("mod.rs"))?,
            None => parse(&folder.with_extension("rs"))?,
        };
        let name = match parent {
            ROOT => short_name.clone(),
            _ => format!("{}::{short_name}", self.name(parent)),
        };
        self.modules.push(Module { name, parent: Some(parent), ..Module::default() });
        self.modules[parent.0].children.insert(short_name, id);
        self.fill(id, items, &folder)
    }

    pub fn items(&self) -> impl Iterator<Item = (ModuleId, &Item)> {
        let modules = self.modules.iter().enumerate();
        modules.flat_map(|(id, module)| module.items.iter().map(move |item| (ModuleId(id), item)))
    }

    pub fn name(&self, id: ModuleId) -> &str {
        &self.modules[id.0].name
    }

    pub fn parent(&self, id: ModuleId) -> Option<ModuleId> {
        self.modules[id.0].parent
    }

    /// The item of this crate that `path` names or begins with, as written in module `from`.
    pub fn definition(&self, from: ModuleId, path: &[String]) -> Option<Definition> {
        match self.resolve(from, path, &mut BTreeSet::new())? {
            Target::Item(definition) => Some(definition),
            Target::Module(_) => None,
        }
    }

    fn resolve(&self, from: ModuleId, path: &[String], open: &mut OpenLookups) -> Option<Target> {
        let mut module = from;
        for (position, segment) in path.iter().enumerate() {
            module = match segment.as_str() {
                "crate" => ROOT,
                "self" => module,
                "super" => self.parent(module)?,
                name => {
                    // A function may have the name of a module, but no path continues after it.
                    let child = self.modules[module.0].children.get(name);
                    match (child, position + 1 < path.len()) {
                        (Some(&child), true) => child,
                        _ => match self.look_up(module, name, open)? {
                            Target::Module(module) => module,
                            item => return Some(item),
                        },
                    }
                }
            };
        }
        Some(Target::Module(module))
    }

    fn look_up(&self, id: ModuleId, name: &str, open: &mut OpenLookups) -> Option<Target> {
        let module = &self.modules[id.0];
        if module.defined.contains(name) {
            return Some(Target::Item(Definition { module: id, name: name.to_owned() }));
        }
        if !open.insert((id, name.to_owned())) {
            return None;
        }
        let named = module.imports.iter().find(|import| import.name.as_deref() == Some(name));
        let target = match (named, module.children.get(name)) {
            (Some(import), _) => self.resolve(id, &import.path, open),
            (None, Some(&child)) => Some(Target::Module(child)),
            (None, None) => {
                let mut globs = module.imports.iter().filter(|import| import.name.is_none());
                globs.find_map(|glob| match self.resolve(id, &glob.path, open)? {
                    Target::Module(other) => self.look_up(other, name, open),
                    Target::Item(_) => None,
                })
            }
        };
        open.remove(&(id, name.to_owned()));
        target
    }
}

/// The lookups in progress. Two modules may import each other's names with globs.
type OpenLookups = BTreeSet<(ModuleId, String)>;

fn parse(file: &Path) -> Result<Vec<Item>> {
    let context = || format!("cannot parse {}", file.display());
    let text = fs::read_to_string(file).with_context(context)?;
    Ok(syn::parse_file(&text).with_context(context)?.items)
}

pub fn only_for_tests(attributes: &[Attribute]) -> bool {
    let mut conditions = attributes.iter().filter(|attribute| attribute.path().is_ident("cfg"));
    conditions.any(|cfg| cfg.parse_args::<Ident>().is_ok_and(|condition| condition == "test"))
}

fn defined_name(item: &Item) -> Option<&Ident> {
    match item {
        Item::Const(item) => Some(&item.ident),
        Item::Enum(item) => Some(&item.ident),
        Item::Fn(item) => Some(&item.sig.ident),
        Item::Macro(item) => item.ident.as_ref(),
        Item::Static(item) => Some(&item.ident),
        Item::Struct(item) => Some(&item.ident),
        Item::Trait(item) => Some(&item.ident),
        Item::Type(item) => Some(&item.ident),
        _ => None,
    }
}

pub fn imports(tree: &UseTree) -> Vec<Import> {
    let leaf = |name: &Ident, original: &Ident| {
        vec![Import { name: Some(name.to_string()), path: vec![original.to_string()] }]
    };
    match tree {
        UseTree::Name(name) => leaf(&name.ident, &name.ident),
        UseTree::Rename(rename) => leaf(&rename.rename, &rename.ident),
        UseTree::Glob(_) => vec![Import { name: None, path: Vec::new() }],
        UseTree::Group(group) => group.items.iter().flat_map(imports).collect(),
        UseTree::Path(prefix) => {
            let mut leaves = imports(&prefix.tree);
            for leaf in &mut leaves {
                leaf.path.insert(0, prefix.ident.to_string());
                if leaf.name.as_deref() == Some("self") {
                    leaf.name = Some(prefix.ident.to_string());
                }
            }
            leaves
        }
    }
}
