# Restored source is older than its build

**Found by** an independent hunt through e47d27c6.

**How it showed.** After `tarn restore --replace`, a source was older than what had been built from the version that it replaced.

**Cause.** A restore kept the old times.

**Fix.** Files get the present time in their old order, before they are copied and again once they are in place.

**Test.** `restored-source-is-older-than-its-build`.
