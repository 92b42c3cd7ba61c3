# A run handed root's keys to its user

**Found by** an independent hunt through e47d27c6.

**How it showed.** With the bucket's keys in root's variables, the command of `tarn run --user` exported another tenant's volume.

**Cause.** `--user` set `HOME`, `USER` and `LOGNAME`, and all else was inherited.

**Fix.** `--user` removes every variable that `StoreConfig::may_give_keys` names, and those that begin with `TARN_KEY`. Whole prefixes go, not a list of secrets: an endpoint can hold a password, and a profile or a token's file leads to keys. The same function chooses what `tarn mount` sends to the agent.

**Test.** `run-hands-roots-keys-to-its-user`.
