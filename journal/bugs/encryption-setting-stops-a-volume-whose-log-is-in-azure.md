# One setting for encryption stopped a volume whose log is in Azure

**Found by** an independent hunt through e47d27c6.

**How it showed.** After one mount with `AWS_SERVER_SIDE_ENCRYPTION`, no mount could save or recover anything.

**Cause.** The head remembered the cipher, the log inherited it, and the client of Azure refused every PUT that had one.

**Fix.** That client passes over a cipher, as the manual says. A refusal at the mount would have left such volumes stuck.

**Test.** `connectors/encryption-setting-stops-a-volume-whose-log-is-in-azure`.
