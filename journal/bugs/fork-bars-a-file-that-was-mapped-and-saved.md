# A fork refused a chmod or a chown of a file that its parent had marked

**Found by** [an attack on the marks](../attacks/marks-and-losses.md).

**How it showed.** `chown -R` gave `EIO` in a fork that was made beside a mapping or an unsaved write, or just after one had been saved.

**Cause.** A fork keeps the marks, and their writers are not its members, so each counted as a loss.

**Fix.** An ancestor's mark bars no grant, unless its writer had said that the writes were lost. No program of the fork has made them. That withdraws a protection: if the parent's writer died in the middle of an overwrite, the fork can grant access to the old bytes.
A rename over another file is still refused, since the fork cannot tell a file that was only mapped from half of one.

**Test.** The case of this name, and `fork-refuses-a-chown-beside-unsaved-writes`.
