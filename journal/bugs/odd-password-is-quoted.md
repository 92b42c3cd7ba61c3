# Some passwords in URLs were still shown

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 6157f82b.

**How it showed.** An error quoted `http://user:12/secret@host`, or part of `user:secret://x@host`. The trace log held a password from `AWS_CONTAINER_CREDENTIALS_FULL_URI`.

**Cause.** The first is also a proper URL of the host `user`, so [nothing was dropped from it](endpoint-password-is-logged.md). In the second, the password was taken for a scheme.
And only endpoints were looked at.

**Fix.** No URL with an @ gets as far as a client or an error message. If one is left once the password has been dropped, the setting is refused by its name alone
(`s3/src/config.rs`). Hiding it in Tarn's own messages would not do, since the HTTP client logs the host and port, which may be the name and the start of the password.

**Cost.** An @ in the path of an endpoint must be written as `%40`, and the error says so.

**Test.** `odd-password-is-quoted`, and `no_part_of_a_password_gets_as_far_as_a_client` in `crates/cloud`.

**Attacked.** `tarn status` with six more forms of URL, among them another scheme and a leading space, quoted no password.
