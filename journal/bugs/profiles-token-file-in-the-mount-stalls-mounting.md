# A profile's token file in the mount stalls mounting

**Found by** a tester of [the fix for tokens that variables name](token-file-in-the-mount-stalls-mounting.md).

**How it showed.** With `web_identity_token_file` inside the mount point, `tarn mount` waited for over 20 s and said that the store was not answering. So does 9335c3d8.

**Cause.** The daemon reads the token through its own mount. `files_of_keys` does not look into the profile.

**Fix.** `files_of_keys` includes the token of the selected profile, and of each `source_profile` behind it.

**Test.** `profiles-token-file-in-the-mount-stalls-mounting`.
