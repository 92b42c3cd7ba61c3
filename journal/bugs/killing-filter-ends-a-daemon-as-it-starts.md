# A filter that kills ended a daemon as it started

**Found by** a tester who was attacking [the trial of opening by number](crossed-renames-of-moved-files-deadlock.md), which had caused it.

**How it showed.** Under a seccomp filter that kills for `open_by_handle_at`, every mount died of `SIGSYS`, and every upgrade failed.

**Cause.** The daemon made that call as it started, to learn whether it could.

**Fix.** Under any filter it makes no trial, and keeps names. Such a filter still kills a daemon that later makes a call of its own by number, as it did f13bc70f's. A commit of an unseen write is now among those.

**Cost.** A daemon under a filter keeps one name for each cached file.

**Test.** `killing-filter-ends-a-daemon-as-it-starts`.
