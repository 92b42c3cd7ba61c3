//! Durable writes and changes to the namespace. Another mount checks the result of each.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use super::{Trial, timed};
use crate::process::output;
use crate::testbed::{Mount, RawPut};
use crate::workspace::{self, SmallFile};
use crate::{files, parallel};

pub(super) fn durable(trial: &Trial) -> Result<()> {
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    let mut choices = trial.choices.clone();
    let mut raw_put = RawPut::connect(trial.testbed)?;
    let mut written = Vec::new();
    trial.with_mounts(&volume, 1, |mounts| {
        let root = &mounts[0].root;
        let mut log = File::options().create(true).append(true).open(root.join("log"))?;
        // In turn, so that all three meet the same moods of the store and the machine.
        for index in 0..trial.scaled(200).max(20) {
            let file = SmallFile { path: format!("file{index}"), text: choices.text(4096) };
            let bytes = file.text.as_bytes();
            let ((), close) = timed(|| Ok(files::write(&root.join(&file.path), bytes)?))?;
            trial.column.add("create, write 4 KiB, close", "ms", close * 1e3);
            let ((), fsync) = timed(|| Ok(log.write_all(bytes).and_then(|()| log.sync_all())?))?;
            trial.column.add("append 4 KiB, fsync", "ms", fsync * 1e3);
            if let Some(raw_put) = &mut raw_put {
                trial.column.add("raw PUT", "ms", raw_put.milliseconds()?);
            }
            written.push(file);
        }
        Ok(files::close(log)?)
    })?;
    let text = written.iter().map(|file| file.text.as_str()).collect();
    written.push(SmallFile { path: "log".into(), text });
    trial.with_mounts(&volume, 1, |reader| verify_all(&written, &reader[0].root))
}

pub(super) fn namespace(trial: &Trial) -> Result<()> {
    let count = trial.scaled(2000);
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    trial.with_mounts(&volume, 2, |others| {
        trial.with_mounts(&volume, 1, |mounts| {
            let name = |prefix: &str, index: usize| mounts[0].root.join(format!("{prefix}{index}"));
            let rate = |row: &str, operation: &dyn Fn(usize) -> io::Result<()>| -> Result<()> {
                let ((), seconds) = timed(|| Ok((0..count).try_for_each(operation)?))?;
                trial.column.add(row, "/s", count as f64 / seconds);
                Ok(())
            };
            rate("mkdir", &|index| fs::create_dir(name("directory", index)))?;
            let indexes: Vec<_> = (0..count).collect();
            parallel::map(&indexes, 64, |&index| Ok(files::write(&name("old", index), b"x")?))?;
            rate("rename", &|index| fs::rename(name("old", index), name("new", index)))?;
            rate("unlink", &|index| fs::remove_file(name("new", index)))?;
            let left = workspace::walk(&others[0].root)?;
            ensure!(left.directories.len() == count && left.files.is_empty(), "a wrong listing");
            Ok(())
        })
    })
}

pub(super) fn remove_tree(trial: &Trial) -> Result<()> {
    let files = (0..trial.scaled(30_000)).map(|index| trial.workspace.dependency(index));
    let volume = trial.volume_of(&Vec::from_iter(files))?;
    trial.with_mounts(&volume, 2, |others| {
        let tree = |mount: &Mount| mount.root.join("deps");
        ensure!(fs::exists(tree(&others[0]))?, "the tree was never there");
        trial.with_mounts(&volume, 1, |mounts| {
            trial
                .measure(&volume, || output(Command::new("rm").arg("-rf").arg(tree(&mounts[0]))))?;
            ensure!(!fs::exists(tree(&others[0]))?, "another mount still sees the tree");
            Ok(())
        })
    })
}

fn verify_all(files: &[SmallFile], root: &Path) -> Result<()> {
    parallel::map(files, 64, |file| file.verify(root)).map(drop)
}
