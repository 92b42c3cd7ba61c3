# A fast log's refusal is called an outage

**Found by** a tester of the operator's tools.

**How it showed.** With a wrong key to the fast log, commands exited with 7 and not 5, so a control plane would try again for ever.

**Cause.** `StoreError::Log` kept only the words of the error that it wrapped.

**Fix.** It also keeps whether that was a refusal. A store's last refusal, which explains a failed cleanup, now covers its fast log too.

**Cost.** None.

**Test.** `fast-logs-refusal-is-called-an-outage`.
