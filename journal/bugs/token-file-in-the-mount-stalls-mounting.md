# A token file in the mount stalls mounting

**Found by** a tester of the fixes to the operator's tools.

**How it showed.** `AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE` led through the mount point, as even `../token` does from there. `tarn mount` said after about 23 s that the store was not answering, and left no daemon and no mount.
An absolute path does the same on 9335c3d8. A relative one failed at once there, since [it was never found](mount-misses-keys-at-a-relative-path.md).

**Cause.** The daemon reads the token through its own mount, which is not yet being served. Such paths are refused for the two files that `files_of_keys` names, but not for tokens.

**Fix.** It names those too, so such a path is refused at once.

**Cost.** None.

**Test.** `token-file-in-the-mount-stalls-mounting`.

**Attacked.** Either variable is refused at once, and so is a link into the mount. Empty variables, a missing file, a path that only begins like the mount point, and a token beside static keys still mount.
A profile's `web_identity_token_file` is not checked: inside the mount point it still waits for over 20 s and blames the store, as on 9335c3d8.
