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

**Forks.** A second look at the headers found three faults.

- `tarn fork` with a tenant's key used it on a template that named none, for the pin and for the head, which the first fork marks. Revoking that tenant's key would have taken the template with it.
  The settings are now the fork's alone. The price is that a bucket whose policy demands a key refuses the pin until the parent has been given its own, which is loud and has a remedy.
- A fork of a snapshot took the key that the snapshot's head named. So a restore after `tarn rekey` silently wrote under the old key, or under none. It now takes the volume's, at the cost of one more read beside the others.
- `tarn rekey` recorded any word as the log's method, and every later write would have been refused. Methods are now checked.

**Test.** `volume-forgets-its-encryption` looks at the headers of every PUT of every command.
