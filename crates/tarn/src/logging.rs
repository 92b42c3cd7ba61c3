//! The log, on standard error. A daemon's is a file, which all the machine's mounts may share.

use std::{env, fmt, io, process};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::prelude::*;

/// The target of [`KeySources`], which even a quiet command shows.
const KEYS: &str = "keys";
/// So it does what `tarn create --from` leaves out.
const IMPORT: &str = "tarn_volume::source";

/// Logs at `level` and above, unless `RUST_LOG` says otherwise, as in `info,tarn_fs=debug`.
pub(crate) fn start(level: Level) {
    let chosen = env::var("RUST_LOG").ok().filter(|filter| !filter.is_empty());
    let filter = chosen.and_then(|filter| filter.parse().ok()).unwrap_or_else(|| {
        let others = Targets::new().with_default(level.min(Level::WARN));
        others
            .with_target("tarn", level)
            .with_target(KEYS, Level::WARN)
            .with_target(IMPORT, Level::WARN)
    });
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_timer(TimeAndProcess)
        .with_ansi(false)
        // Complaining that the log cannot be written would panic, and a full disk must not.
        .log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(filter).init();
    log::set_logger(&KeySources).expect("logging starts once");
    log::set_max_level(log::LevelFilter::Warn);
}

/// When one source of keys fails, their library tries the next, and says why only through `log`.
/// Nothing else is taken from there: it may hold secrets, or be provoked by a stranger.
struct KeySources;

impl log::Log for KeySources {
    fn enabled(&self, metadata: &log::Metadata<'_>) -> bool {
        metadata.target().starts_with("reqsign")
    }

    fn log(&self, record: &log::Record<'_>) {
        if self.enabled(record.metadata()) {
            let message = record.args().to_string();
            tracing::warn!(target: KEYS, "{}", message.lines().next().unwrap_or_default());
        }
    }

    fn flush(&self) {}
}

struct TimeAndProcess;

impl FormatTime for TimeAndProcess {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        SystemTime.format_time(line)?;
        write!(line, " [{}]", process::id())
    }
}
