//! The paused volumes: one small and one used are made, and the rest are copies of those.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Options;
use crate::resume::{Job, used_volume};
use crate::testbed::{Target, Testbed, Traffic, Volume};
use crate::workspace::SmallFile;

pub(super) const SMALL_VOLUME_FILES: usize = 40;

#[derive(Serialize, Deserialize)]
pub(super) struct Templates {
    small: Volume,
    used: Volume,
}

/// A volume that nobody has mounted.
pub(super) struct Paused {
    pub(super) volume: Volume,
    pub(super) is_used: bool,
    /// What its last resume saved before it was killed.
    pub(super) saved_before_crash: Option<SmallFile>,
    /// All that it has asked of the store so far.
    pub(super) traffic: Traffic,
}

/// This host's paused volumes, small and used, in the order in which they will be resumed.
pub(super) struct Pool([VecDeque<Paused>; 2]);

impl Templates {
    pub(super) fn make(testbed: &Testbed, target: Target) -> Result<Self> {
        let source = testbed.fresh_path("small");
        for index in 0..SMALL_VOLUME_FILES {
            testbed.workspace.dependency(index).create(&source)?;
        }
        let small = testbed.create_volume(target, &source)?;
        Ok(Self { small, used: used_volume(testbed, target, Job::USUAL)? })
    }
}

impl Pool {
    pub(super) fn fill(testbed: &Testbed, options: &Options, from: &Templates) -> Result<Self> {
        let copies = |template: &Volume, total: usize, is_used: bool| -> Result<VecDeque<_>> {
            let count = testbed.crew.local_workers(total).count();
            eprintln!("making {count} copies of {}", template.name);
            let pause = |volume| {
                let traffic = testbed.traffic(&volume)?.unwrap_or_default();
                Ok(Paused { volume, is_used, saved_before_crash: None, traffic })
            };
            testbed.copy_volume(template, count)?.into_iter().map(pause).collect()
        };
        let small = copies(&from.small, options.small_volumes, false)?;
        Ok(Self([small, copies(&from.used, options.used_volumes, true)?]))
    }

    /// A volume of the kind wanted, or else of the other.
    pub(super) fn take(&mut self, wants_used: bool) -> Result<Paused> {
        let mut kinds = [wants_used, !wants_used].into_iter();
        let volume = kinds.find_map(|is_used| self.0[usize::from(is_used)].pop_front());
        volume.context("every volume is mounted: make more of them")
    }

    /// A volume that has crashed is resumed next, while its head still looks alive.
    pub(super) fn put_back(&mut self, paused: Paused) {
        let queue = &mut self.0[usize::from(paused.is_used)];
        match paused.saved_before_crash {
            Some(_) => queue.push_front(paused),
            None => queue.push_back(paused),
        }
    }
}
