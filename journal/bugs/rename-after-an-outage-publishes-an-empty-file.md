# A rename after an outage published an empty file

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A program that ignores `close`, as Rust's `fs::write` does, saved a file by a rename during an outage of 45 s. It exited with 0, and the file was empty.

**Cause.** The failed close counted as having told the program, so the release threw the writes away. The rename then found nothing staged, and only `fsync` looked at the record of losses.

**Fix.** A rename, an exchange and a link consult [the record of losses](../no-success-on-a-loss.md) within their transactions. They give `EIO` until an `fsync` has reported the loss, or the file has been written afresh.

**Cost.** A log that has lost writes cannot be rotated by a rename until somebody syncs it. The daemon's log says so.

**Tests.** `rename-after-an-outage-publishes-an-empty-file`, and `lost-writes-fail-every-call-that-publishes-or-confirms`.
