# A lapsed mount's stores were published as zeros

**Found by** a tester of the fixes to losses and lapses.

**How it showed.** If a mount lapses with stores in a mapping, another mount's rename waits for it, and then replaces a saved file with zeros. Its chmod exposes the overwritten secret.

**Cause.** A lapse made a loss only of staged writes. The entry for a mapping named no versions, and was dropped.

**Fix.** The entry for a writable mapping names versions, and a lapse makes a loss of it.

**Cost.** Nobody can tell whether such a mapping had dirty pages. So even if it had none, its file needs a `sync FILE` before it is renamed.

**Test.** `lapsed-mounts-stores-are-published-as-zeros`.
