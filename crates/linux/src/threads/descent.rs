//! Whose child a process is, and whether it was born so.

use super::{Thread, field};

/// A process's place among the others.
#[derive(Clone, Copy)]
pub struct Descent {
    /// Its first thread.
    pub process: Thread,
    /// `None` if that is outside our pid namespace, or the process has just gone.
    pub parent: Option<Thread>,
    /// Its real user, which a set-user-id program does not change.
    pub user: u32,
    session: u32,
    filters: u32,
    is_first_of_namespace: bool,
}

impl Descent {
    /// Any other process adopts only its own descendants. The first of a pid namespace also adopts the orphans of whoever has
    /// entered that from outside.
    pub fn adopts_strangers(self) -> bool {
        self.is_first_of_namespace
    }

    /// Whether its `child` is surely its descendant by birth. No process can join a session, or shed a seccomp filter.
    pub fn has_borne(self, child: Self) -> bool {
        !self.adopts_strangers() || child.session == self.session && child.filters >= self.filters
    }
}

impl Thread {
    /// That of its process, if it can be seen.
    pub fn descent(self) -> Option<Descent> {
        let status = self.read("status")?;
        let number = |name| field(&status, name)?.split_whitespace().next()?.parse::<u32>().ok();
        Some(Descent {
            process: Self(number("Tgid:")?),
            parent: Some(Self(number("PPid:")?)).filter(|it| !it.is_unseen()),
            user: number("Uid:")?,
            session: number("NSsid:")?,
            filters: number("Seccomp_filters:").unwrap_or(0),
            is_first_of_namespace: field(&status, "NStgid:")?.split_whitespace().last()? == "1",
        })
    }

    /// When it was started, in clock ticks since boot. That tells it from any other thread that has had its id.
    pub fn started(self) -> Option<u64> {
        // A look at its `stat` would then block.
        (!self.is_between_programs()).then(|| self.stat()?.number(22))?
    }
}
