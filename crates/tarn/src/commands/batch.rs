//! `tarn batch`

use std::ffi::OsString;
use std::path::PathBuf;

use tarn_fuse::Batch;

use crate::wrapping::{Wrapper, join_before_exec};

#[derive(clap::Args)]
#[command(after_help = "\
What the command and its descendants close in that mount is seen on every mount at once, but those
closes do not wait for the store. Once the command has ended and all that it wrote is durable, this
exits with the command's status. If anything may have been lost, it exits with 125.

Examples:
  tarn batch . -- npm ci
  tarn batch /mnt/ws-42 -- git clone https://github.com/django/django /mnt/ws-42/django")]
// In a batch, `git clone` of Django took 4.64 s and not 247 (`journal/earlier-figures.md`). No command is
// in one by default, because its files are then durable only once it has succeeded. Use one for
// installs and clones, which can be run again. See `journal/batches.md`.
pub(crate) struct Args {
    /// Any directory in the mount that the command writes to
    dir: PathBuf,
    /// The command, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub(crate) fn run(Args { dir, command: words }: Args) -> ! {
    let wrapper = Wrapper::new("batch", dir, words);
    let mut command = wrapper.command();
    match wrapper.begin(Batch::begin) {
        Ok(batch) => {
            join_before_exec(&mut command, batch.joiner());
            wrapper.run_ungated(command, || batch.end())
        }
        Err(reason) => wrapper.run_with_durable_closes(command, reason),
    }
}
