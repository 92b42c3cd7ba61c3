//! When each resume is due, how many mounts it has, and when a worker is killed.

use super::Options;
use crate::seeded::Seeded;

const MOUNTS_MAX: usize = 25;

pub(super) struct Schedule {
    pub(super) resumes: Vec<Resume>,
    /// The second at which each kill is due, its host, and which of that host's workers it hits.
    pub(super) kills: Vec<(f64, usize, usize)>,
    pub(super) workers_per_host: usize,
    /// When the last resume may arrive.
    pub(super) seconds: f64,
}

pub(super) struct Resume {
    pub(super) number: usize,
    pub(super) due: f64,
    pub(super) mounts: usize,
}

impl Schedule {
    pub(super) fn draw(options: &Options, seed: u64, hosts: usize) -> Self {
        let mut choices = Seeded::new(seed, "peak");
        let (mut due, workers_per_host) = (0.0, options.workers_per_host);
        let resumes = (0..).map_while(|number| {
            due += choices.gap(options.resumes_per_minute / 60.0);
            // Geometric, with a mean of five.
            let usual = (1..MOUNTS_MAX).find(|_| choices.below(5) == 0).unwrap_or(MOUNTS_MAX);
            let mounts = options.mounts.unwrap_or(usual);
            (due <= options.seconds).then_some(Resume { number, due, mounts })
        });
        let kills = options.kill_every.into_iter().flat_map(|every| {
            let kills = (1..).map(move |turn| {
                (turn as f64 * f64::from(every), turn % hosts, turn / hosts % workers_per_host)
            });
            kills.take_while(|&(due, ..)| due <= options.seconds)
        });
        Self {
            resumes: resumes.collect(),
            kills: kills.collect(),
            workers_per_host,
            seconds: options.seconds,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peak::placement::Policy;

    #[test]
    fn resumes_have_five_mounts_on_average() {
        let options = Options {
            resumes_per_minute: 300.0,
            seconds: 300.0,
            mounts: None,
            placement: Policy::Equal,
            workers_per_host: 1,
            templates: None,
            kill_every: Some(30),
            shared_limit: None,
            originals: None,
        };
        let Schedule { resumes, kills, .. } = Schedule::draw(&options, 1, 25);
        assert!((1400..1600).contains(&resumes.len()));
        let mounts: usize = resumes.iter().map(|resume| resume.mounts).sum();
        assert!((4.7..5.3).contains(&(mounts as f64 / resumes.len() as f64)));
        assert_eq!(kills.len(), 10);
    }
}
