# An open through two moved directories left `getcwd` behind

**Found by** [a tester of the limbos](../attacks/names-callers-and-signals.md), which had made it ten times as likely.

**Cause.** In a watched parent, an open is turned back so that the directory's main node can take its name. The kernel starts a call again only once, so at the second directory the stand-in stayed.

**Fix.** Before it turns the call back, the daemon reads the call's path, and brings every main node on the rest of it. The case then held in 6 runs of 6.

**What is left.** It does not follow symbolic links or `..`, and another mount can move a directory between the two tries.

**Cost.** A few lookups, once for each move in a watched parent.

## Again, beside prompt events

The case failed in CI, and then in 6 and 14 runs of 200 on a crowded machine. We did not trace a failing run. By the code, the replay for inotify now comes within a millisecond of the move, and can have a directory step aside between the call's two tries. The second try then keeps a stand-in.

**Fix.** A call that may be turned back and a step aside now exclude each other, from the first try until 50 ms after it. Either waits for at most 250 ms. The case then held in 400 runs of 400. Nobody else has attacked this change.

**Cost.** An event for a directory's move can come that much later, if a program has just entered a moved directory. It was not measured.
