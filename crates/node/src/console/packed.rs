//! A report, encoded once for all who ask. At 150 brokers it is half a megabyte unless compressed.

use std::io::Write;

use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Serialize;

#[derive(Clone, Default)]
pub struct Packed {
    json: Bytes,
    gzipped: Bytes,
}

impl Packed {
    pub fn new(report: &impl Serialize) -> Self {
        let json = serde_json::to_vec(report).expect("plain data encodes");
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        let gzipped = encoder.write_all(&json).and_then(|()| encoder.finish());
        Self { json: json.into(), gzipped: gzipped.expect("memory does not fail").into() }
    }

    pub fn respond_to(self, request: &HeaderMap) -> Response {
        let accepted = request.get(header::ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
        let kind =
            [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
        if accepted.is_some_and(|encodings| encodings.contains("gzip")) {
            (kind, [(header::CONTENT_ENCODING, "gzip")], self.gzipped).into_response()
        } else {
            (kind, self.json).into_response()
        }
    }
}
