//! The settings of tiered storage.

use std::path::PathBuf;

use url::Url;

use super::{BadSetting, require};

const LEAST_CACHE_BYTES: usize = 16 << 20;

#[derive(Clone, Debug)]
pub struct TieringSettings {
    /// Lets topics keep their history in an object store, so that a move copies only the rest. It is
    /// unset by default because only the operator has a store. Set it if topics keep more than hours
    /// of records. See journal/tiered-objects.md.
    pub url: Option<String>,
    pub cache_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreLocation {
    Folder(PathBuf),
    Cloud(Cloud, Url),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cloud {
    Amazon,
    Google,
    Azure,
}

impl Default for TieringSettings {
    fn default() -> Self {
        Self { url: None, cache_bytes: hawser_tiering::Limits::default().cache_bytes }
    }
}

impl TieringSettings {
    /// A refusal does not quote the URL, in which someone may have put a credential.
    pub fn location(&self) -> Result<Option<StoreLocation>, BadSetting> {
        require(
            self.cache_bytes >= LEAST_CACHE_BYTES,
            "tiering.cache_bytes",
            "give at least 16 MiB",
        )?;
        let advice = "give s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, az://CONTAINER/PREFIX or \
                      file:///FOLDER; credentials and endpoints go in the environment";
        let parse = |url| parse(url).ok_or_else(|| BadSetting::new("tiering.url", advice));
        self.url.as_deref().map(parse).transpose()
    }

    /// The folder that stands in for an object store, if one does.
    pub fn folder(&self) -> Option<PathBuf> {
        if let Ok(Some(StoreLocation::Folder(path))) = self.location() { Some(path) } else { None }
    }
}

fn parse(text: &str) -> Option<StoreLocation> {
    let url = Url::parse(text).ok().filter(|it| it.query().or(it.fragment()).is_none())?;
    let cloud = match url.scheme() {
        "file" if text.contains(":/") => return url.to_file_path().ok().map(StoreLocation::Folder),
        "s3" => Cloud::Amazon,
        "gs" => Cloud::Google,
        "az" => Cloud::Azure,
        _ => return None,
    };
    (url.host_str()? == url.authority()).then_some(StoreLocation::Cloud(cloud, url))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_a_bucket_or_a_folder_and_nothing_else() {
        assert_eq!(
            parse("file:///mnt/my%20share"),
            Some(StoreLocation::Folder("/mnt/my share".into()))
        );
        for url in ["s3://bucket", "gs://bucket/a/b/", "az://container/a"] {
            assert!(parse(url).is_some(), "{url}");
        }
        for url in [
            "s3://key:secret@bucket",
            "s3://host:9000/bucket",
            "az://container?sig=secret",
            "s3:///a",
            "file://share",
            "file:share",
            "/mnt",
            "http://host/",
        ] {
            let settings = TieringSettings { url: Some(url.into()), ..Default::default() };
            assert!(!settings.location().unwrap_err().to_string().contains("secret"), "{url}");
        }
    }
}
