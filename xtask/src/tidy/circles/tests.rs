use std::fs;

/// The steps of the circles in a crate of these files.
fn circles_in(files: &[(&str, &str)]) -> Vec<String> {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let file = folder.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, text).unwrap();
    }
    let circles = super::in_crate(&folder.path().join("lib.rs")).unwrap();
    let steps = circles.iter().flat_map(|circle| circle.lines().skip(1));
    steps.map(|step| step.trim().to_owned()).collect()
}

fn circles(source: &str) -> Vec<String> {
    circles_in(&[("lib.rs", source)])
}

#[test]
fn a_circle_is_printed_with_the_reason_for_each_step() {
    let found = circles_in(&[
        ("lib.rs", "mod a; mod b;"),
        ("a.rs", "mod inner; pub struct A(inner::Inner);"),
        ("a/inner.rs", "use crate::b::{self}; pub struct Inner(b::B);"),
        ("b/mod.rs", "use crate::a::A as Other; pub struct B(Box<Other>);"),
    ]);
    assert_eq!(found, ["a::inner -> b: for `B`", "b -> a: for `A`", "a -> a::inner: for `Inner`"]);
}

#[test]
fn a_parent_and_its_children_may_form_a_circle() {
    let family = "mod parent {
        pub struct P(a::A);
        mod a { pub struct A(super::b::B); }
        mod b {
            pub struct B(Box<super::P>, c::C);
            mod c { pub struct C(Box<super::B>); }
        }
    }";
    assert_eq!(circles(family), [""; 0]);
}

#[test]
fn a_circle_may_not_span_three_generations() {
    let found = circles(
        "pub struct P(child::C);
         mod child { pub struct C(grandchild::G); mod grandchild { pub struct G(Box<crate::P>); } }",
    );
    assert_eq!(found.len(), 3, "{found:?}");
}

#[test]
fn a_re_export_neither_hides_a_circle_nor_makes_one() {
    let exports = "pub use a::*; pub use b::B; mod a { use super::*; pub struct A(B); }";
    let hidden = format!("{exports} mod b {{ pub struct B(Box<crate::A>); }}");
    assert_eq!(circles(&hidden), ["a -> b: for `B`", "b -> a: for `A`"]);

    let facade =
        "mod a { pub use inner::A; mod inner { pub struct A(crate::b::B); } pub struct Id; }
                  mod b { pub struct B(crate::a::Id); }";
    assert_eq!(circles(facade), [""; 0]);
}

#[test]
fn methods_may_be_added_to_a_type_only_by_its_children() {
    let methods = "impl crate::a::A { fn f(&self) {} }";
    let by_a_sibling = circles(&format!("mod a {{ pub struct A; }} mod b {{ {methods} }}"));
    assert_eq!(by_a_sibling, ["a -> b: which has an `impl A`", "b -> a: for `A`"]);
    assert_eq!(circles(&format!("mod a {{ pub struct A; mod b {{ {methods} }} }}")), [""; 0]);
}

#[test]
fn method_calls_do_not_hide_a_circle() {
    for call in [
        "self.f()",
        "Self::f(self)",
        "super::Whole::f(self)",
        "(|whole| whole.f())(self)",
        "assert!(self.f())",
        "select! { _ = self.f() => {} }",
    ] {
        let found = circles(&format!(
            "pub struct Whole;
             fn take(whole: &mut Whole) {{}}
             mod a {{ impl super::Whole {{ fn f(&self) {{ self.g() }} }} }}
             mod b {{ impl super::Whole {{ fn g(&self) {{ {call} }} }} }}"
        ));
        assert_eq!(found, ["a -> b: for `Whole::g`", "b -> a: for `Whole::f`"], "{call}");
    }
}

#[test]
fn tests_may_import_anything() {
    let source = "mod a { pub struct A; #[cfg(test)] use crate::b::B; #[cfg(test)] mod tests; }
                  mod b { pub struct B(crate::a::A); }";
    assert_eq!(circles(source), [""; 0]);
}
