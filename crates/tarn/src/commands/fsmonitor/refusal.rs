//! Ends a git that would go on trusting the hook's answer while the files change.
//!
//! Git asks once for each time that it reads its index, and from then on ignores what `lstat` says of a file that it
//! has found unchanged, whatever the answer was. Most commands act once on each reading. Those that take many steps on
//! one would overwrite a save that is made between two, and no answer stops that. They ask before they change anything.

use std::io::{self, Write};
use std::iter::successors;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tarn_linux::threads::Thread;

use crate::failure::Failure;

/// How long git has to remove its lock file. It may have been started with `SIGTERM` ignored.
const PATIENCE: Duration = Duration::from_secs(5);
/// Those of git's own options that take the next word.
const GITS_OPTIONS: &str = "-C -c --attr-source --config-env --git-dir --namespace \
                            --shallow-file --super-prefix --work-tree";
/// The same for `git apply`.
const APPLYS_OPTIONS: &str =
    "-C -p --build-fake-ancestor --directory --exclude --include --whitespace";

/// Ends the git that is asking if it is such a command, and says whether it was.
pub(super) fn refuse_stepwise_git() -> io::Result<bool> {
    let ancestors = successors(Thread::current().parent(), |it| it.parent());
    let mut gits = ancestors.filter_map(|it| Some((it, Git::parse(&it.read("cmdline")?)?)));
    let Some((process, git)) = gits.next() else { return Ok(false) };
    if !git.is_stepwise(gits.next().is_some()) {
        return Ok(false);
    }
    let refusal = Failure::new(format_args!(
        "this `git {}` is refused: with core.fsmonitor set, it would miss or overwrite a file that is saved while it works",
        git.command
    ))
    .hint("Run it with `git -c core.fsmonitor=false`, or unset core.fsmonitor and give it to `git status` alone.");
    // Whoever waits for git must find this when git has ended.
    _ = writeln!(io::stderr(), "{refusal}");
    end(process).map(|()| true)
}

/// Git waits for its hook, so it does nothing more meanwhile.
fn end(git: Thread) -> io::Result<()> {
    let git = pidfd_open(Pid::from_raw(git.0 as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    pidfd_send_signal(&git, Signal::TERM)?;
    if poll(&mut [PollFd::new(&git, PollFlags::IN)], PATIENCE.try_into().ok().as_ref()) != Ok(1) {
        pidfd_send_signal(&git, Signal::KILL)?;
    }
    Ok(())
}

struct Git {
    command: String,
    arguments: Vec<String>,
}

impl Git {
    /// An alias needs no expanding, since git starts another git for it.
    fn parse(command_line: &str) -> Option<Self> {
        let mut words = command_line.split_terminator('\0');
        let command = match words.next()?.rsplit('/').next()? {
            "git" => next_operand(&mut words, GITS_OPTIONS)?,
            program => program.strip_prefix("git-")?,
        };
        Some(Self { command: command.into(), arguments: words.map(Into::into).collect() })
    }

    fn is_stepwise(&self, serves_another_git: bool) -> bool {
        let mut words = self.arguments.iter().map(String::as_str);
        // A long option may be shortened.
        let has = |starts: &[&str]| {
            self.arguments.iter().any(|word| starts.iter().any(|start| word.starts_with(start)))
        };
        match &*self.command {
            "am" => !has(&["--abort", "--quit", "--show-current-patch"]),
            // It would leave its branch, and only then start `git am`.
            "rebase" => has(&["--ap", "--wh", "-C"]),
            "apply" => {
                let mut patches = std::iter::from_fn(|| next_operand(&mut words, APPLYS_OPTIONS));
                has(&["--ind", "--3", "-3"]) && !has(&["--cached"]) && patches.nth(1).is_some()
            }
            // Their caller may write each file just before it names it. `git stash` lists its files first.
            "checkout-index" | "update-index" => has(&["--std"]) && !serves_another_git,
            _ => false,
        }
    }
}

/// Passes over options, and over the word after each of `options_with_values`.
fn next_operand<'a>(
    words: &mut impl Iterator<Item = &'a str>,
    options_with_values: &str,
) -> Option<&'a str> {
    loop {
        match words.next()? {
            word if word == "-" || !word.starts_with('-') => return Some(word),
            word if options_with_values.split(' ').any(|it| it == word) => _ = words.next(),
            _ => {}
        }
    }
}
