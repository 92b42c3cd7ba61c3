# The end of one run echoed another's password

**Found by** a tester of the fixes to runs.

**How it showed.** Two runs overlapped on one terminal. Once the first had ended, the second's password prompt showed what was typed.

**Cause.** Only the first run knew the caller's modes, and it restored them while the second still had the keyboard.

**Fix.** A run that leaves hands the modes to one that stays, over an abstract socket, and the last restores them. Having the second take the keyboard again would have left a moment of echo. Runs of different users or network namespaces do not find each other, and a run that starts in the instant in which the last one restores the modes is missed.

**Cost.** A run has one more socket while it has the keyboard.

**Test.** `end-of-one-run-echoes-anothers-password`. `many-runs-restore-the-terminal` covers the handing on.
