# An upgrade ended the mount of a snapshot whose name had been taken again

**Found by** a tester of upgrades and connectors, at f13bc70f.

**How it showed.** Programs hung for 25 s, and then the mount ended.

**Cause.** The trial and each heir looked the name up again. The trial accepted whatever it found, and the heirs did not.

**Fix.** The first daemon leaves its heirs the snapshot's own URL, its head and the id of its pin. The trial is given the same, and reaches the volume by the heir's own function.

**Cost.** None.

**Test.** `upgrade-ends-the-mount-of-a-retaken-snapshot`.
