# A profile's token file in the mount stalls mounting (open)

**Found by** a tester of [the fix for tokens that variables name](token-file-in-the-mount-stalls-mounting.md).

**How it showed.** With `web_identity_token_file` inside the mount point, `tarn mount` waited for over 20 s and said that the store was not answering. So does 9335c3d8.

**Cause.** The daemon reads the token through its own mount. `files_of_keys` does not look into the profile.

**Test.** `profiles-token-file-in-the-mount-stalls-mounting`, which is expected to fail.
