# The waits for a backlog added up

**Found by** a developer who was working on related bugs, and first recorded in 82e66e55.

**How it showed.** While checkpoints were behind, a daemon with six unsaved files took 60 s to stop. A mount that was back from a stall took as long over six lost commits, while all its calls waited.

**Cause.** A commit [waits up to ten seconds for a backlog](checkpoint-backlog-stalls-resume.md). An unmount and a redo make their commits one after another, and each waited.

**Fix.** Neither is slowed (`mount/run.rs`). The wait is there to slow programs down, and these bytes have been written already.

**Cost.** The lanes can pass their bound by what one mount had staged or left unstored.

**Test.** `backlog-slows-an-unmount` and `backlog-slows-a-redo`.

**Attacked.** Both cases held with eight at a time on two processors. But `backlog-slows-a-redo` broke if its closes came a second after the cut, so it now sets itself up again when that happens.

**Changed test.** Read by somebody else, `backlog-slows-a-redo` is as strict: only its set-up is repeated, before anything is judged, and it still demands a redo, the same bytes and the same 20 s. It still fails without the fix.
