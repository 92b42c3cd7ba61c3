# An orphan of the caller's session passed for a member

**Found by** the author of [the rule for sandboxes](../membership.md), by reasoning.

**How it showed.** An outsider in the session of `tarn run`, with seccomp filters of its own, entered a pid namespace that the run had made, and was orphaned there. Its close returned while the store was down, with no gate.

**Cause.** A child of a namespace's first process counts as born there if it has that one's session. With no terminal, the command had its caller's.

**Fix.** The keeper is in a new session before it starts the command. No outsider can then have a member's session.

**What is left.** A batch's command keeps its caller's session. An outsider there also needs the batch's tag.

**Test.** `orphan-of-the-callers-session-passes-for-a-member`.
