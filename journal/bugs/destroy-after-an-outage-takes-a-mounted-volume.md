# `tarn destroy` deleted a mounted volume as an outage ended (open)

**Found by** a tester of the operator's tools.

**How it showed.** The store was down for 62 s. A `tarn destroy` that ran as it came back deleted a volume whose mount was healthy, and would have carried on.

**Cause.** `is_abandoned` takes a head that is a minute old for proof that its members are dead. The head also stands while the store is down, as the election knows (`Succession::Abandonment`).
`move_log` uses the same test.

**Test.** `destroy-after-an-outage-takes-a-mounted-volume`, which is expected to fail.
