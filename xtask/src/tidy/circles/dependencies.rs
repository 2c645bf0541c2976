//! Works out which modules each module depends on.
//!
//! There is no type inference here. The receiver of a method call is taken to have every type
//! that a parameter or field of the same name is declared with, anywhere in the crate.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{TokenStream, TokenTree};
use syn::punctuated::Punctuated;
use syn::visit::{self, Visit};
use syn::{Expr, ImplItem, Item, Member, Pat, Token, Type, Visibility};

use super::source::{Crate, Definition, ModuleId, imports, only_for_tests};

/// For each module, the modules that it depends on, each with one reason.
pub type Dependencies = BTreeMap<ModuleId, BTreeMap<ModuleId, String>>;

pub fn of(source: &Crate) -> Dependencies {
    let mut graph = Dependencies::new();
    let mut depend = |from: ModuleId, to: ModuleId, reason: String| {
        if from != to {
            graph.entry(from).or_default().entry(to).or_insert(reason);
        }
    };
    let mut homes_of_methods = BTreeMap::new();
    let mut types_of_variables = BTreeMap::<String, BTreeSet<Definition>>::new();
    let mut calls = Vec::new();

    for (module, item) in source.items() {
        let mut mentions = Mentions::default();
        mentions.visit_item(item);
        let define = |path: &[String]| source.definition(module, path);
        let own_type = mentions.implemented.as_deref().and_then(define);
        if let Some(owner) = &own_type {
            for method in mentions.methods {
                depend(owner.module, module, format!("which has an `impl {}`", owner.name));
                homes_of_methods.insert((owner.clone(), method), module);
            }
        }
        for path in mentions.paths {
            let named = if path[0] == "Self" { own_type.clone() } else { define(&path) };
            if let Some(named) = named {
                depend(module, named.module, format!("for `{}`", named.name));
                calls.push((module, Receiver::Known(named), path[path.len() - 1].clone()));
            }
        }
        for (variable, path) in mentions.declarations {
            types_of_variables.entry(variable).or_default().extend(define(&path));
        }
        for (variable, method) in mentions.calls {
            let known = own_type.clone().filter(|_| variable == "self");
            calls.push((module, known.map_or(Receiver::Named(variable), Receiver::Known), method));
        }
    }

    for (module, receiver, method) in calls {
        let types = match receiver {
            Receiver::Known(owner) => BTreeSet::from([owner]),
            Receiver::Named(name) => types_of_variables.get(&name).cloned().unwrap_or_default(),
        };
        for owner in types {
            let home = homes_of_methods.get(&(owner.clone(), method.clone()));
            // A method beside its type adds nothing to the paths that name the type.
            if let Some(&home) = home.filter(|&&home| home != owner.module) {
                depend(module, home, format!("for `{}::{method}`", owner.name));
            }
        }
    }
    graph
}

enum Receiver {
    Known(Definition),
    Named(String),
}

/// What one item says, before any name in it is resolved.
#[derive(Default)]
struct Mentions {
    paths: Vec<Vec<String>>,
    /// Each parameter or field, with each path in its type.
    declarations: Vec<(String, Vec<String>)>,
    /// The last name in each call's receiver, and the method.
    calls: Vec<(String, String)>,
    /// The type, if the item is an `impl` block.
    implemented: Option<Vec<String>>,
    /// What that block defines, unless it implements a trait.
    methods: Vec<String>,
}

impl Mentions {
    fn declare(&mut self, variable: &syn::Ident, declared: &Type) {
        let mut inner = Self::default();
        inner.visit_type(declared);
        self.declarations.extend(inner.paths.into_iter().map(|path| (variable.to_string(), path)));
    }

    /// Finds `a::b` and `a.b` in the input of a macro that has a syntax of its own.
    fn scan(&mut self, tokens: TokenStream) {
        let (mut path, mut separator) = (Vec::<String>::new(), String::new());
        for token in tokens {
            match token {
                TokenTree::Punct(mark) => separator.push(mark.as_char()),
                TokenTree::Ident(name) => {
                    match (std::mem::take(&mut separator).as_str(), path.last()) {
                        ("::", _) => {}
                        (".", Some(receiver)) => {
                            self.calls.push((receiver.clone(), name.to_string()));
                            path.clear();
                        }
                        _ => path.clear(),
                    }
                    path.push(name.to_string());
                    if path.len() > 1 {
                        self.paths.push(path.clone());
                    }
                }
                TokenTree::Group(group) => {
                    path.clear();
                    self.scan(group.stream());
                }
                TokenTree::Literal(_) => path.clear(),
            }
        }
    }
}

impl Visit<'_> for Mentions {
    fn visit_item(&mut self, item: &Item) {
        match item {
            // A re-export is no dependency: those who use the name depend on its definition.
            Item::Use(import) if !matches!(import.vis, Visibility::Inherited) => {}
            Item::Use(import) if only_for_tests(&import.attrs) => {}
            Item::Fn(function) if only_for_tests(&function.attrs) => {}
            Item::Impl(block) if only_for_tests(&block.attrs) => {}
            _ => visit::visit_item(self, item),
        }
    }

    fn visit_item_use(&mut self, import: &syn::ItemUse) {
        let paths = imports(&import.tree).into_iter().map(|import| import.path);
        self.paths.extend(paths.filter(|path| !path.is_empty()));
    }

    fn visit_item_impl(&mut self, block: &syn::ItemImpl) {
        if let Type::Path(implemented) = &*block.self_ty {
            self.implemented.get_or_insert(segments(&implemented.path));
        }
        for item in block.items.iter().filter(|_| block.trait_.is_none()) {
            if let ImplItem::Fn(method) = item {
                self.methods.push(method.sig.ident.to_string());
            }
        }
        visit::visit_item_impl(self, block);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.paths.push(segments(path));
        visit::visit_path(self, path);
    }

    fn visit_pat_type(&mut self, parameter: &syn::PatType) {
        if let Pat::Ident(variable) = &*parameter.pat {
            self.declare(&variable.ident, &parameter.ty);
        }
        visit::visit_pat_type(self, parameter);
    }

    fn visit_field(&mut self, field: &syn::Field) {
        if let Some(name) = &field.ident {
            self.declare(name, &field.ty);
        }
        visit::visit_field(self, field);
    }

    fn visit_expr_method_call(&mut self, call: &syn::ExprMethodCall) {
        let receiver = match &*call.receiver {
            Expr::Path(variable) => variable.path.get_ident(),
            Expr::Field(syn::ExprField { member: Member::Named(field), .. }) => Some(field),
            _ => None,
        };
        self.calls.extend(receiver.map(|name| (name.to_string(), call.method.to_string())));
        visit::visit_expr_method_call(self, call);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        match call.parse_body_with(Punctuated::<Expr, Token![,]>::parse_terminated) {
            Ok(arguments) => arguments.iter().for_each(|argument| self.visit_expr(argument)),
            Err(_) => self.scan(call.tokens.clone()),
        }
    }

    fn visit_attribute(&mut self, _: &syn::Attribute) {}

    fn visit_visibility(&mut self, _: &Visibility) {}
}

fn segments(path: &syn::Path) -> Vec<String> {
    path.segments.iter().map(|segment| segment.ident.to_string()).collect()
}
