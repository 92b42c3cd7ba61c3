//! What a program that has lost writes must not be shown.

use tarn_format::Ino;

use super::Handles;
use crate::Handle;

impl Handles {
    /// Whether `ino` lacks writes that were accepted, no fsync has said so, and it is not being written afresh.
    pub fn lacks_writes(&self, ino: Ino) -> bool {
        let (context, file) = (&self.context, self.context.open.file(ino));
        let staged = file.and_then(|file| {
            let staged = file.staged.lock();
            (!staged.is_empty()).then_some((staged.life, staged.is_fresh_start))
        });
        match staged {
            Some(_) if context.mount.check_lease().is_err() => return true,
            Some((life, true)) if context.mount.check_life(life).is_ok() => return false,
            _ => {}
        }
        if context.mount.has_revived() {
            context.update_losses();
        }
        context.open.losses.is_incomplete(ino)
    }

    /// The handles on `ino` that [have lost writes for good](Self::has_lost_for_good).
    pub fn lost_for_good(&self, ino: Ino) -> Vec<Handle> {
        let handles = self.context.open.handles_of(ino).into_iter().map(|open| open.handle);
        handles.filter(|handle| self.has_lost_for_good(*handle)).collect()
    }

    /// Whether a daemon's death or a lapse has taken writes of `handle`, which then never works again.
    pub fn has_lost_for_good(&self, handle: Handle) -> bool {
        let Ok(open) = self.context.open.handle(handle) else { return false };
        let has_failed = open.losses.lock().has_failed_for_good();
        has_failed
            || open.may_have_written()
                && self.context.require_writer(open.life()).is_err()
                && (open.has_staged()
                    || self.context.mount.has_lost_since(open.file.ino, open.life())
                    || open.losses.lock().has_lost_writes())
    }
}
