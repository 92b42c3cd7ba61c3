//! `tarn store`

use crate::failure::Failure;
use crate::runtime;

pub(crate) const EXAMPLES: &str = "\
Examples:
  tarn store --dir /tmp/objects
  tarn store --dir /tmp/objects --listen 127.0.0.1:0 --latency-ms 0-2
  tarn store --dir /tmp/objects --profile s3 --correlation 0.5";

pub(crate) fn run(args: tarn_localstore::Args) -> Result<(), Failure> {
    runtime::on_every_core(tarn_localstore::run(args))
        .map_err(|error| Failure::new(format!("{error:#}")).during("cannot run the store"))
}
