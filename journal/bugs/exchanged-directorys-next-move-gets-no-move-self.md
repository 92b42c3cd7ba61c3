# An exchanged directory's next move got no MOVE_SELF

**Found by** a tester of the fixes to names and limits.

**How it showed.** After an exchange in a watched parent, one of the two directories gets no MOVE_SELF for its next rename.

**Cause.** [A fix](one-side-of-an-exchange-gets-no-move-self.md) had left it in limbo. Why f13bc70f shows it too was not traced.

**Fix.** It has held since that was undone, in 11 runs of 11.

**Cost.** None.

**Test.** `exchanged-directorys-next-move-gets-no-move-self`.
