# A token that Azure refused was not replaced

**Found by** an independent hunt through e47d27c6.

**How it showed.** Saves failed for up to 55 minutes, though the source had a good token.

**Cause.** The library keeps a token until a time on a clock that stops while the machine sleeps.

**Fix.** Azure's tokens are now kept by the task that keeps AWS's keys. When the store refuses one, that task drops the library's cache and asks again, and the request is sent once more.

**Test.** `connectors/azure-token-that-the-store-refuses-is-not-replaced`.
