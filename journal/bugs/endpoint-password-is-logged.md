# A password in an endpoint's URL was logged

**Found by** the first hunt, at ae38934.

**How it showed.** With `AWS_ENDPOINT_URL=http://user:password@host` and `RUST_LOG=trace`, the log held the password. So did, at any level, the
error about an endpoint that is not encrypted or has no scheme.

**Cause.** The HTTP client's pool logs the whole authority of each connection, and Tarn's own errors quoted the setting.

**Fix.** The name and password were never sent, since each request is signed instead. So they are now dropped from every endpoint as the settings
are read, whether from a variable or a profile (`s3/src/config.rs`).

**Cost.** None.

**Test.** `a_password_in_an_endpoint_is_neither_logged_nor_quoted` in `crates/tarn/tests/operating/secrets.rs`.

**Attacked.** Somebody who did not write the fix tried passwords with `#`, `?` and `/`, in a profile, in the S3 endpoint's own variable and in a
proxy's. Three kinds [were still shown](odd-password-is-quoted.md).
