# Throttling fails a detached fork's reader

**Found by** a tester of the core.

**How it showed.** A mount of a fork's snapshot gave `EIO` at once for a saved file, when the fork had been detached, its former parent had dropped the file, and the store throttled the fork's prefix.

**Cause.** When an ancestor lacks an object, the reader asks for its own head, below the layer that repeats requests. It dropped that request's error, so the ancestor's answer passed for damage.

**Fix.** An error that may pass fails the whole request, which is then repeated.

**Cost.** An object that is really missing is reported only once the head can be read.

**Test.** `throttle-fails-a-detached-forks-reader`.
