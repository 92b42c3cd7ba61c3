# An Azure volume's log in S3 was written without its encryption

**Found by** an independent hunt through e47d27c6.

**How it showed.** No PUT to the log asked for the key that `TARN_LOG_SSE_KMS_KEY_ID` named, and nothing said so.

**Cause.** For an `az://` volume no encryption was chosen at all.

**Fix.** Such a volume chooses the log's cipher, and its head remembers that.

**Test.** `connectors/azure-volumes-log-in-s3-is-written-without-its-encryption`.
