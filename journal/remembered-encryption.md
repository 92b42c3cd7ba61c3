# A volume remembers its encryption

**The problem.** The S3 library takes `AWS_SSE_KMS_KEY_ID` and its like from the environment. A mount that lacked them wrote under the bucket's
default key, and said nothing. A tenant who later revoked their key would have left those files readable. The library also ignores a key that comes without `AWS_SERVER_SIDE_ENCRYPTION`.

**Options.** These were weighed by reasoning. None differs in speed, and none has been run against Amazon.

| Option | For | Against |
| --- | --- | --- |
| Repeat the headers that the store returns with the head | No new format, and it covers existing volumes and replicas. | It cannot tell a choice from the bucket's default, so it would freeze that default. A store that returns none, or a copy made by hand, forgets silently. |
| Record it, and refuse a mount whose settings differ | Nothing is ignored. | Every worker needs each tenant's key in its environment. An alias and an ARN differ as text. `tarn fork` writes two volumes, with two keys. |
| Record it, and let a setting override it | A key can be changed with no new command. | A fleet's default would silently replace a tenant's key, which is the same fault. |
| **Record it, and let the volume win** | Workers need no setting. | Changing it needs a command, `tarn rekey`. |

**How.** The head names the encryption, in format 9. `Store` learns it from every head that it reads or writes, as it does the fast log's URL, so no
command can forget it (`store/src/encryption.rs`). The client that writes is built again for it, on the same connections. A key of `sse-c` is secret, so only that method is recorded.

Whoever can write the head can now choose the key of other machines' writes. They can already read and replace every file, and no request goes anywhere new.

**Existing volumes.** A steward that has the setting records it in a head that names none. Mounts that have joined that steward already do not read the head, so
`tarn rekey` on the paused volume is the sure way.

**Test.** `volume-forgets-its-encryption` looks at the headers of every PUT of every command.
