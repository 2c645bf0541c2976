//! The process's own metrics, under the names that Prometheus's libraries give them.

use std::fmt;

use procfs::WithCurrentSystemInfo;
use procfs::process::Process;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use crate::{open_files, process};

#[derive(Debug)]
pub struct Reading;

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let help = "Seconds of CPU time used by all threads of this node.";
        out.encode_descriptor("process_cpu_seconds", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&process::processor_time().as_secs_f64(), None)?;
        // These cannot be read while the process has no file descriptor to spare.
        let own = Process::myself().ok();
        for (name, help, value) in [
            (
                "process_resident_memory_bytes",
                "Memory that this node uses, in bytes, without the page cache.",
                own.as_ref().and_then(|it| Some(it.stat().ok()?.rss_bytes().get())),
            ),
            (
                "process_open_fds",
                "Files and sockets that this node has open.",
                own.as_ref().and_then(|it| Some(it.fd_count().ok()? as u64)),
            ),
            (
                "process_max_fds",
                "The limit on open files. Clients are turned away some way below it.",
                Some(open_files::limit()),
            ),
        ] {
            let Some(value) = value else { continue };
            let mut gauge = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            gauge.encode_gauge(&(value as f64))?;
        }
        let help = "Always 1. Its label has the version of Hawser that this node runs.";
        out.encode_descriptor("hawser_version", help, None, MetricType::Gauge)?
            .encode_family(&[("version", env!("CARGO_PKG_VERSION"))])?
            .encode_gauge(&1_i64)
    }
}
