# A successor that was cut off from the majority suspended it

**Found by** the history checker, and first recorded in d77f5437.

**How it showed.** In the checker's `full-load`, seed 754291, the steward lost the store while another mount could reach only the steward. That mount took over
and suspended 23 healthy mounts, of which six lapsed over their locks.

**Cause.** During a recovery one supporter was enough, so that the survivors of a disaster would not stand aside for each other without end.
Any minority of two could therefore suspend everybody else.

**Fix.** The first successor needs half of the mounts, like a steward in office, and otherwise stands aside. Mounts that have reached it wait half a second
longer than those that have not, so the office goes to the other side of the cut. Only a mount that replaces a steward which never welcomed it makes do with
one supporter. That keeps the old guarantee, one turn later.

If the mounts are split three ways, the second successor can still be in a minority.

**Cost.** If the steward and most other mounts die together, the survivors change their steward once more, which takes about 2 s.
A successor that dies during its recovery is replaced half a second later.

**Test.** `cut-off-successor-suspends-the-rest`.

**Attacked.** In the simulator, with the steward and most of 7 to 25 mounts killed, paused or cut off, and the rest busy or idle. A survivor had synced a change within 4.4 s in all 336 runs.
