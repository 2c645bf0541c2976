//! The setting `security.super_users`.
//!
//! # Invariant
//!
//! A value of Kafka's `super.users` names the same users here, or is refused. So no certificate's
//! subject is ever split at its commas, which would give all rights to the holder of a part of it.

use std::collections::BTreeSet;

use super::value::Value;

const USER: &str = "User:";

/// Their names, without `User:`.
#[derive(Clone, Debug, Default)]
pub struct SuperUsers(pub BTreeSet<String>);

impl Value for SuperUsers {
    fn assign(&mut self, value: &toml::Value) -> Result<(), String> {
        let mut principals: Vec<String> = Vec::new();
        match value.as_str() {
            Some(text) => {
                for part in text.split(';').map(str::trim).filter(|it| !it.is_empty()) {
                    principals.extend(principals_in(part)?.into_iter().map(str::to_owned));
                }
            }
            None => principals.assign(value)?,
        }
        let names = principals.iter().map(|it| it.strip_prefix(USER).unwrap_or(it).to_owned());
        self.0 = names.collect();
        Ok(())
    }
}

/// What stands between two semicolons.
fn principals_in(part: &str) -> Result<Vec<&str>, String> {
    let pieces = Vec::from_iter(part.split(',').map(str::trim));
    let kind = part.split('=').next().and_then(|it| it.split_once(':'));
    if kind.is_some() && !part.starts_with(USER) {
        return Err(format!("each principal as \"{USER}NAME\", with semicolons between them"));
    }
    // Kafka takes no bare name, so commas between those can only have one meaning.
    if !part.contains([':', '=']) && !pieces.contains(&"") {
        return Ok(pieces);
    }
    let is_subject = pieces[0].contains('=') && !pieces[1..].iter().any(|it| it.starts_with(USER));
    if (pieces.len() == 1 || is_subject) && !part.ends_with('\\') {
        return Ok(vec![part]);
    }
    Err("a list, or semicolons between the users, since a comma can be part of a name".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(value: impl Into<toml::Value>) -> Result<Vec<String>, String> {
        let mut users = SuperUsers::default();
        users.assign(&value.into()).map(|()| users.0.into_iter().collect())
    }

    #[test]
    fn a_value_of_kafkas_names_the_same_users() {
        assert_eq!(names("User:CN=ops,O=Depot").unwrap(), ["CN=ops,O=Depot"]);
        assert_eq!(names("CN=ops,O=Depot\\, Inc.").unwrap(), ["CN=ops,O=Depot\\, Inc."]);
        assert_eq!(names("User:bob; User:CN=a:b,O=c;").unwrap(), ["CN=a:b,O=c", "bob"]);
        assert_eq!(names("").unwrap(), [""; 0]);
    }

    #[test]
    fn the_items_of_a_list_are_never_split_and_bare_names_may_have_commas_between_them() {
        assert_eq!(names(vec!["User:a,b", "CN=c\\;d"]).unwrap(), ["CN=c\\;d", "a,b"]);
        assert_eq!(names("ann, bob").unwrap(), ["ann", "bob"]);
    }

    #[test]
    fn a_value_with_two_readings_is_refused() {
        for text in [
            "User:ann,User:bob",
            "User:ann,bob",
            "User:CN=a,User:CN=b",
            "ann,CN=ops",
            "Group:admins",
            "user:ann",
            "CN=a\\;b",
        ] {
            assert!(names(text).unwrap_err().contains("semicolons"), "{text}");
        }
    }
}
