# A lost welcome holds a mount up

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** The steward's machine reset a link as it sent the welcome, and the mount heard of neither. `tarn mount` took 15.3 s. A reset at the packets before or after cost under 2 s.

**Cause.** A mount sends no heartbeat until it is welcomed, so nothing shows it that the link has gone. It dials again only at `WELCOME_DEADLINE`.

**Fix.** A mount [shows that it is waiting](../fitness.md#from-the-join-on) from its join on, and a welcome ends any demand for a sign of life.

**Test.** `lost-welcome-holds-a-mount-up`.
