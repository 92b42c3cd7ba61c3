# Fsck beside a detach calls a sound fork damaged

**Found by** an independent test of the operator's tools.

**How it showed.** `tarn fsck` of a fork says that it "is damaged", since "it has no pin on" its parent, if a `tarn detach` of that fork ends while it reads. It exits with 1, and advises a rescue by export.

**Cause.** It looked for the pin that its first head had named.

**Fix.** If a pin is missing and the head's kinship has changed, it starts again.

**Test.** `fsck-beside-a-detach-calls-a-sound-fork-damaged`.
