# `git am` with the hook overwrites a confirmed save

**Found by** a tester who followed up the fixers' leads.

**How it showed.** With `core.fsmonitor` set for all commands, `git am` replaced a file that another mount had saved meanwhile.

**Cause.** Once that is set, git looks at each file only once in a command, whatever the hook answers.

**Still open.** The save is lost with a hook that answers "everything", and also with one that only fails. Those are all the answers by which a hook can decline, so not even withdrawing it would help. A reviewer saw two other ways, of which neither was tried. The hook could end a git that replaces files. Or the daemon could refuse to let that process replace a file which has changed since it asked.

**Test.** `git-am-with-the-hook-overwrites-a-confirmed-save`, which is expected to fail.
