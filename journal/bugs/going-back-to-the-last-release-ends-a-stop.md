# Going back to the last release ended a stop

**Found by** an independent tester. It was in no release.

**How it showed.** A mount that had stopped for lost writes wrote again after `tarn upgrade` by 0.2.0, and nothing said so.

**Cause.** That release passes over the estate's record of a stop.

**Fix.** A new program says in its trial that it keeps stops. A stopped daemon refuses one that does not.

**Test.** `keep_stop` in `last_release.py`.
