//! Lists the top of a store in which another program has an object with a name such as `a//b`. The library fails a whole
//! listing at such a name, so the listing is narrowed until none is in it.

use object_store::Error;
use object_store::list::{PaginatedListOptions, PaginatedListStore};

/// Each of Hawser's folders begins with one of these, and a cluster's has no others.
const DIGITS: &str = "0123456789abcdef";
const CLUSTER_ID_DIGITS: usize = 16;

/// At least Hawser's own folders directly within `root`, which is empty or ends in a slash.
pub async fn own_folders(
    bucket: &dyn PaginatedListStore,
    root: &str,
) -> object_store::Result<Vec<String>> {
    let longer =
        |start: &str| Vec::from_iter(DIGITS.chars().rev().map(|it| format!("{start}{it}")));
    let (mut starts, mut all) = (longer(root), Vec::new());
    while let Some(start) = starts.pop() {
        match folders_from(bucket, &start).await {
            Err(Error::InvalidPath { .. }) if start.len() < root.len() + CLUSTER_ID_DIGITS => {
                starts.extend(longer(&start))
            }
            found => {
                all.extend(found?.iter().filter_map(|it| it.strip_prefix(root)).map(str::to_owned))
            }
        }
    }
    Ok(all)
}

async fn folders_from(
    bucket: &dyn PaginatedListStore,
    start: &str,
) -> object_store::Result<Vec<String>> {
    let (mut page_token, mut all) = (None, Vec::new());
    loop {
        let options =
            PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
        let page = bucket.list_paginated(Some(start), options).await?;
        all.extend(page.result.common_prefixes.iter().map(|it| format!("{it}/")));
        page_token = page.page_token;
        if page_token.is_none() {
            return Ok(all);
        }
    }
}
