# A rename at the quota published zeros

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** A program stored through a mapping after closing its descriptor. The quota refused half of the pages, no call failed, and `mv` replaced a saved file with the result.

**Cause.** A rename was refused only while a handle that may have lost stores was open.

**Fix.** As for [an outage](rename-after-an-outage-publishes-an-empty-file.md). `fallocate` still reserves nothing, so it is the rename that tells such a program.

**Cost.** The same.

**Tests.** `rename-at-the-quota-publishes-zeros`.
