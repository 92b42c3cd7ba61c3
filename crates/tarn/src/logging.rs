//! The log, on standard error. A daemon's is a file, which all the machine's mounts may share.

use std::{env, fmt, io, process};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::prelude::*;

/// Even a quiet command shows what `tarn create --from` leaves out.
const IMPORT: &str = "tarn_volume::source";

/// Logs at `level` and above, unless `RUST_LOG` says otherwise, as in `info,tarn_fs=debug`.
pub(crate) fn start(level: Level) {
    let chosen = env::var("RUST_LOG").ok().filter(|filter| !filter.is_empty());
    let filter = chosen.and_then(|filter| filter.parse().ok()).unwrap_or_else(|| {
        let others = Targets::new().with_default(level.min(Level::WARN));
        others.with_target("tarn", level).with_target(IMPORT, Level::WARN)
    });
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_timer(TimeAndProcess)
        .with_ansi(false)
        // Complaining that the log cannot be written would panic, and a full disk must not.
        .log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(filter).init();
}

struct TimeAndProcess;

impl FormatTime for TimeAndProcess {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        SystemTime.format_time(line)?;
        write!(line, " [{}]", process::id())
    }
}
