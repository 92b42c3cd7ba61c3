//! The same rounds on local disks, which the workers cannot share.
//!
//! Each host first plays a round alone, and keeps the tree as it was before each step. A worker then does its part
//! of a step in an overlay of that tree. So it has its colleagues' files for nothing, and no shared filesystem could do better.

use std::collections::HashMap;

use anyhow::Result;

use crate::resume::{Job, Round, Worker, used_volume};
use crate::testbed::{Mount, Target, Testbed, Volume};

/// The steps that need what other workers have written. The editor does the rest, in one overlay.
const SHARED_STEPS: [&str; 3] = ["compile", "link", "test"];

pub(super) struct Disk {
    pub(super) used: Volume,
    before: HashMap<&'static str, Volume>,
    /// The round of a worker that is alone.
    pub(super) whole_round: Round,
}

impl Disk {
    pub(super) fn rehearse(testbed: &Testbed) -> Result<Self> {
        let used = used_volume(testbed, Target::Disk, Job::USUAL)?;
        let alone = Worker { index: 0, of: 1 };
        let whole_round = Round::new(testbed, alone, Job::USUAL, 1, 0)?.into_last();
        let (mut tree, mut before) = (used.clone(), HashMap::new());
        for (name, step) in Round::STEPS {
            before.insert(name, tree.clone());
            tree =
                testbed.add_layer(&tree, |root| testbed.user.act(|| step(&whole_round, root)))?;
        }
        Ok(Self { used, before, whole_round })
    }

    /// Where a worker does its part of `step`, if it cannot do that in the overlay that it began with.
    pub(super) fn mount_for(
        &self,
        testbed: &Testbed,
        step: &str,
        workers: usize,
    ) -> Result<Option<Mount>> {
        let is_shared = workers > 1 && SHARED_STEPS.contains(&step);
        is_shared.then(|| testbed.mount_overlay(&self.before[step])).transpose()
    }
}
