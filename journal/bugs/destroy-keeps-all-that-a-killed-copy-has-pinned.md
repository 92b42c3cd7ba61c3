# A destroy kept all that a killed copy had pinned

**Found by** a tester of the operator's tools.

**How it showed.** tarn destroy within a minute of a killed copy exits with 0, speaks of a fork that does not exist, and leaves every file and the URL; gc never frees them.

**Cause.** A reader's pin counts for a minute. The last reader to leave finishes a destroy, but a dead one never leaves.

**Fix.** `destroy` waits until each reader's pin has been renewed or looks abandoned, as a purge does.

**Cost.** Up to 20 s beside a living reader, and 95 s after a dead one.

**Test.** `destroy-keeps-all-that-a-killed-copy-has-pinned`.
