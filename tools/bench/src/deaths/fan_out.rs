//! A wide fan-out of tests: skewed reads of a tree, outputs of each program's own, a shared directory of hashed
//! names, and a few hot files that are replaced by rename. Every answer is checked.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::seeded::Seeded;
use crate::workspace::{SmallFile, Workspace};
use crate::{files, parallel};

const SOURCES: usize = 6_000;
const HOT_FILES: usize = 4;
/// Of each program.
const OPERATIONS_PER_SECOND: f64 = 5.0;

pub(super) struct FanOut<'a> {
    workspace: &'a Workspace,
    /// The files whose close has returned: the programs' own, and the shared ones.
    saved: [Mutex<Vec<String>>; 2],
    /// The version of each hot file that every mount must show.
    versions: [AtomicUsize; HOT_FILES],
    stints: AtomicUsize,
}

impl<'a> FanOut<'a> {
    pub(super) fn new(workspace: &'a Workspace) -> Self {
        let (saved, versions, stints) = Default::default();
        Self { workspace, saved, versions, stints }
    }

    pub(super) fn generate(&self, root: &Path) -> Result<()> {
        (0..SOURCES).try_for_each(|number| self.source(number).create(root))?;
        ["out", "cas", "hot"].iter().try_for_each(|name| fs::create_dir(root.join(name)))?;
        Ok((0..HOT_FILES).try_for_each(|hot| fs::write(root.join(format!("hot/{hot}")), "0"))?)
    }

    /// Runs a program, and has `note` take the time of each step. The first few also replace the hot files.
    pub(super) fn work(
        &self,
        root: &Path,
        program: usize,
        until: Instant,
        note: impl Fn(&str, Duration),
    ) -> Result<()> {
        let stint = self.stints.fetch_add(1, Ordering::Relaxed);
        let mut dice = Seeded::new(self.workspace.seed, &format!("stint {stint}"));
        let timed = |what, step: &mut dyn FnMut() -> Result<()>| {
            let began = Instant::now();
            step().with_context(|| format!("{what} failed")).map(|()| note(what, began.elapsed()))
        };
        let save = |list: usize, path: String| {
            let began = Instant::now();
            let SmallFile { path, text } = self.workspace.small_file(path);
            let mut file = File::create(root.join(&path))?;
            file.write_all(text.as_bytes())?;
            let written = Instant::now();
            files::close(file)?;
            note("close", written.elapsed());
            note("create, write and close", began.elapsed());
            self.saved[list].lock().push(path);
            anyhow::Ok(())
        };
        fs::create_dir_all(root.join(format!("out/{program}")))?;
        // Even the shortest life saves a file.
        let mut draw = 76;
        while Instant::now() < until {
            match draw {
                0..76 => {
                    let source = self.source((SOURCES as f64 * dice.fraction().powi(4)) as usize);
                    timed("read of a source", &mut || source.verify(root))?
                }
                76..84 => save(0, format!("out/{program}/{:x}", dice.number()))?,
                84..88 => save(1, format!("cas/{:016x}", dice.number()))?,
                88..94 => {
                    let recent = self.saved[1].lock().iter().rev().nth(dice.below(100)).cloned();
                    if let Some(file) = recent.map(|path| self.workspace.small_file(path)) {
                        timed("read of another's file", &mut || file.verify(root))?
                    }
                }
                _ => {
                    timed("read of a hot file", &mut || self.read_hot(root, dice.below(HOT_FILES)))?
                }
            }
            if program < HOT_FILES && dice.below(5) == 0 {
                timed("replacing a hot file", &mut || self.replace_hot(root, program))?;
            }
            let gap = Duration::from_secs_f64(dice.gap(OPERATIONS_PER_SECOND));
            sleep(gap.min(until.saturating_duration_since(Instant::now())));
            draw = dice.below(100);
        }
        Ok(())
    }

    /// Fails unless all that was saved is there, whether or not its mount has died.
    pub(super) fn audit(&self, root: &Path) -> Result<()> {
        let paths = self.saved.each_ref().map(|list| list.lock().clone()).concat();
        parallel::map(&paths, 64, |path| self.workspace.small_file(path.clone()).verify(root))?;
        (0..HOT_FILES).try_for_each(|hot| self.read_hot(root, hot))
    }

    fn source(&self, number: usize) -> SmallFile {
        self.workspace.small_file(format!("src/{}/{}/{number}", number / 600, number / 20))
    }

    fn read_hot(&self, root: &Path, hot: usize) -> Result<()> {
        let least = self.versions[hot].load(Ordering::SeqCst);
        let found: usize = fs::read_to_string(root.join(format!("hot/{hot}")))?.parse()?;
        ensure!(found >= least, "hot/{hot} had version {found} after {least} had been saved");
        Ok(())
    }

    fn replace_hot(&self, root: &Path, hot: usize) -> Result<()> {
        let (version, new) = (&self.versions[hot], root.join(format!("hot/{hot}.new")));
        files::write(&new, (version.load(Ordering::SeqCst) + 1).to_string().as_bytes())?;
        fs::rename(new, root.join(format!("hot/{hot}")))?;
        version.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }
}
