# The last release's steward lets a rename publish a lost file

**Found by** a tester of the core.

**How it showed.** While a daemon of f13bc70f is the steward, one mount of this release loses writes. Another's rename then replaces a saved file with the empty one.

**Cause.** The register of unsaved writes goes through the steward, and that release's keeps none. Any failover during a rolling upgrade can make it the steward.

**Still open.** No fix was built.

**Test.** `last-releases-steward-lets-a-rename-publish-a-lost-file`, which is expected to fail.
