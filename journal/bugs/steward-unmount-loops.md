# A steward's unmount went round in circles for a minute

**Found by** the first hunt, at ae38934.

**How it showed.** Two other mounts accepted their nominations, but their swaps of the head never arrived. The steward named one, took the office back, named the other, and so on.

**Cause.** It gave up only if there was exactly one candidate.

**Fix.** The mount counts the handovers that it has had to undo, and after the second it leaves as if it had crashed. It need not try every candidate:
it lets the others go first before it takes the office back, so one that could take over has had its chance twice.

**Cost.** None. The other mounts recover as from a crash once they can.

**Test.** `steward-unmount-loops`.

**Attacked.** With five mounts whose swaps were lost, the unmount took 8 s. With four of those and a healthy one it took 0.1 s, and with three whose swaps came 2 s late, 2 s. Every name was there afterwards, and every mount could write.
