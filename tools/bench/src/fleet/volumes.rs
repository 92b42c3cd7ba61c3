//! The paused volumes: one small and one used are made, and the rest are copies of those.

use std::collections::VecDeque;
use std::fs;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Options;
use crate::resume::{Job, used_volume};
use crate::testbed::{Target, Testbed, Traffic, Volume};
use crate::workspace::SmallFile;

pub(super) const SMALL_VOLUME_FILES: usize = 40;

#[derive(Serialize, Deserialize)]
pub(super) struct Fleet {
    small: Vec<Volume>,
    used: Vec<Volume>,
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

impl Fleet {
    pub(super) fn load_or_make(
        testbed: &Testbed,
        options: &Options,
        target: Target,
    ) -> Result<Self> {
        let Some(list) = &options.volumes else { return Self::make(testbed, options, target) };
        if !list.exists() {
            fs::write(list, serde_json::to_vec(&Self::make(testbed, options, target)?)?)?;
        }
        Ok(serde_json::from_slice(&fs::read(list)?)?)
    }

    fn make(testbed: &Testbed, options: &Options, target: Target) -> Result<Self> {
        let source = testbed.fresh_path("small");
        for index in 0..SMALL_VOLUME_FILES {
            testbed.workspace.dependency(index).create(&source)?;
        }
        let copies = |template: Volume, count: usize| {
            eprintln!("making {count} copies of {}", template.name);
            testbed.copy_volume(&template, count)
        };
        Ok(Self {
            small: copies(testbed.create_volume(target, &source)?, options.small_volumes)?,
            used: copies(used_volume(testbed, target, Job::USUAL)?, options.used_volumes)?,
        })
    }
}

impl Pool {
    pub(super) fn share_of(testbed: &Testbed, fleet: &Fleet) -> Result<Self> {
        let share = |volumes: &[Volume], is_used: bool| -> Result<VecDeque<_>> {
            let pause = |index: usize| {
                let volume = volumes[index].clone();
                let traffic = testbed.traffic(&volume)?.unwrap_or_default();
                Ok(Paused { volume, is_used, saved_before_crash: None, traffic })
            };
            testbed.crew.local_workers(volumes.len()).map(pause).collect()
        };
        Ok(Self([share(&fleet.small, false)?, share(&fleet.used, true)?]))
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
