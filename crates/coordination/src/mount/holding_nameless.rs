//! Holding [nameless files](super::nameless), and telling the steward of them.

use tarn_format::Ino;
use tokio::time::sleep;

use super::nameless::tell;
use super::shared::Mount;
use crate::timing::HOLDING_DELAY;

impl Mount {
    /// Notes that this mount holds the nameless file `ino`, which has `bytes`. To let go of it, pass 0.
    pub fn hold_nameless(&self, ino: Ino, bytes: u64) {
        self.shared.nameless.hold(ino, bytes);
    }

    /// The bytes of all the nameless files that any mount is known to hold.
    pub fn nameless_bytes(&self) -> u64 {
        self.shared.nameless.bytes()
    }

    /// Keeps the other mounts informed of [`Self::hold_nameless`]. It never ends.
    pub async fn tell_of_nameless(&self) {
        let nameless = &self.shared.nameless;
        loop {
            nameless.has_news.notified().await;
            sleep(HOLDING_DELAY).await;
            let files = nameless.take_untold();
            if files.iter().any(|(_, bytes)| *bytes > 0) {
                // Until the others have a file's removal, they count its bytes among those with a name.
                let _ = self.store_changes().await;
            }
            self.shared.with_state(|state| {
                state.session.iter().for_each(|session| tell(&session.sender, &files))
            });
        }
    }
}
