# Calls wait behind a change that is in doubt

**Found by** two existing cases, once [such a change](../failed-calls.md#changes-that-cannot-be-taken-back) waited for its outcome. It is still open.

**How it showed.** A create waited for all of a cut of 50 s, and not for 40 s.

**Cause.** The first call holds its directory's or file's lock in the kernel. It used to give up after 40 s, with a false failure or a false success. We kept that fix, since a wrong answer is worse than a wait in an outage.
To take a removal back, a compaction would have to spare every orphan that a later batch may revive. That has not been tried.

**Tests.** `create-behind-a-swap-outwaits-deadline` and `call-behind-an-unlink-outwaits-deadline`, with the assertions that they had. The second no longer needs its unstored removal to succeed.
