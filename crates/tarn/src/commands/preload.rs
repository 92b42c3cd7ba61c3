//! `tarn preload`

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use tarn_fuse::count_losses;

use crate::failure::Failure;
use crate::preloading;
use crate::wrapping::Wrapper;

#[derive(clap::Args)]
#[command(after_help = "\
The command and its descendants load a small library, which answers their stat calls in that mount
from shared memory. The answers are the same, and closes are as durable as ever. `tarn run` does
this by itself.

Examples:
  tarn preload . -- make -j8")]
pub(crate) struct Args {
    /// Any directory in the mount that the command uses
    dir: PathBuf,
    /// The command, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub(crate) fn run(Args { dir, command: words }: Args) -> ! {
    let wrapper = Wrapper::new("preload", dir, words);
    _ = wrapper.begin(|directory| count_losses(&directory));
    let variables = preloading::variables(&wrapper.path).unwrap_or_else(|error| {
        wrapper.refuse(Failure::from(error).during("cannot install the library"))
    });
    wrapper
        .cannot_run(wrapper.command().envs(variables).envs(preloading::harmless_filters(0)).exec())
}
