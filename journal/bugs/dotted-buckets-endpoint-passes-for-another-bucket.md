# A dotted bucket's endpoint passed for another bucket's

**Found by** a tester of the fixes to the guards.

**How it showed.** With a virtual-hosted endpoint for the bucket `acme.live`, `tarn destroy s3://acme/v` destroys `s3://acme.live/v`.

**Cause.** [The check](virtual-hosted-endpoint-ignores-the-urls-bucket.md) accepted any host that began with the name and a dot.

**Fix.** An endpoint's path decides, if it has one. In a host with a label that begins with `s3`, the name is all before that. A host with neither still cannot be split for sure.

**Cost.** None.

**Test.** `dotted-buckets-endpoint-passes-for-another-bucket`.
