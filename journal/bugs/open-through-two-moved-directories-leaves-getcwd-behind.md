# An open through two moved directories left `getcwd` behind

**Found by** [a tester of the limbos](../attacks/names-callers-and-signals.md), which had made it ten times as likely.

**Cause.** In a watched parent, an open is turned back so that the directory's main node can take its name. The kernel starts a call again only once, so at the second directory the stand-in stayed.

**Fix.** Before it turns the call back, the daemon reads the call's path, and brings every main node on the rest of it. The case then held in 6 runs of 6.

**What is left.** It does not follow symbolic links or `..`, and another mount can move a directory between the two tries.

**Cost.** A few lookups, once for each move in a watched parent.
