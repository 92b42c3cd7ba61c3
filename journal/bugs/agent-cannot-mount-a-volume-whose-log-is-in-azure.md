# The agent could not mount a volume whose log is in Azure

**Found by** an independent hunt through e47d27c6.

**How it showed.** The daemon had no way to the log, though the same variables worked without the agent.

**Cause.** `tarn mount` kept every `AZURE_` variable from the agent unless the volume's own URL was `az://`, since one that is set for another program could be refused.

**Fix.** It sends them. For a volume in S3, the agent drops the `AZURE_` variables if it would refuse them, or if they would borrow the machine's identity.

**Test.** `connectors/agent-cannot-mount-a-volume-whose-log-is-in-azure`.
