# A dormant mount waited 8 s for a stalled steward

**Found by** a tester of the core.

**How it showed.** A read on a dormant mount took 9.5 s beside a paused steward, and 1.8 s on an awake one.

**Cause.** A woken mount is a newcomer, which counts a steward's silence only once that process has taken its call.

**Fix.** A woken mount counts it from when it dials, if the steward's machine answers (`election/watch.rs`).

**Cost.** A lone steward that stalled was replaced by a woken mount as soon as by an awake one, and [could lapse](waking-mount-lapses-a-briefly-stalled-writer.md). So that one is waited for again, and the case now has a third mount.

**Test.** `dormant-mount-waits-8-s-for-a-stalled-steward`.
