//! The console's files, as they were when the binary was built.

use axum::extract::Path;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

/// The page may load nothing from anywhere else, and run no script but these files.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed {
    ($($name:literal,)*) => { &[$(($name, include_str!(concat!("../../console/", $name))),)*] };
}

const FILES: &[(&str, &str)] = embed![
    "app.js",
    "cluster.js",
    "dom.js",
    "format.js",
    "index.html",
    "logo.svg",
    "pages/broker.js",
    "pages/brokers.js",
    "pages/clients.js",
    "pages/events.js",
    "pages/group.js",
    "pages/groups.js",
    "pages/mirrors.js",
    "pages/overview.js",
    "pages/record.js",
    "pages/records.js",
    "pages/topic.js",
    "pages/topics.js",
    "parts/busiest.js",
    "parts/chart.js",
    "parts/common.js",
    "parts/event-list.js",
    "parts/header.js",
    "parts/lag-causes.js",
    "parts/map.js",
    "parts/moves.js",
    "parts/routes.js",
    "parts/under-replicated.js",
    "parts/usage.js",
    "styles/base.css",
    "styles/chart.css",
    "styles/map.css",
    "styles/panels.css",
];

pub async fn index() -> Response {
    file(Path("index.html".to_owned())).await
}

pub async fn file(Path(name): Path<String>) -> Response {
    let Some(&(_, text)) = FILES.iter().find(|(known, _)| *known == name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let kind = match name.rsplit('.').next() {
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, text).into_response()
}
