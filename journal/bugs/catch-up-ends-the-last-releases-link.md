# `tarn catch-up` ended the links of release 0.2.0

**Found by** a developer's audit of what had changed since that release. It was in no release.

**How it showed.** Beside a mount of 0.2.0, `tarn catch-up` failed after seconds, and blamed the store. A watch that had met a gap asked the same question by itself.

**Cause.** It asked each mount a known kind of question with no inode, which 0.2.0 cannot decode. A known kind that does not decode ends the link.

**Fix.** The question has an inode again, and one more field. A steward or a holder of 0.2.0 drops that, so the answer shows whether it was understood, and the command then names the earlier release. A level would have refused it on every volume that nobody had raised.

**Test.** `last_release.py`, which needs that release's program, and the question's golden bytes.
