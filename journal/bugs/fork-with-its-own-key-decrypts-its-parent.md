# A fork with a key of its own could decrypt its parent

**Found by** the author of client-side encryption, who listed it as a leak. It was in no release.

**How it showed.** `tarn fork --new-key-file`, a second `--key-file`, or `tarn rekey` of either volume left two relatives that each opened with its own key alone. But the fork's key and the parent's objects gave all of the parent: its head, with the mounts' secret, and whatever it wrote later.

**Cause.** A fork reads its parent's objects where they lie, and a copy keeps their frames, so both hold the parent's data key.

**Fix.** It is a refusal. A command that makes a volume takes only one key, so a fork or a copy has its source's, and nothing changes a key. [The options](../client-side-encryption.md#relatives) are with the design.

The same refusal ends five bugs that an independent tester then found in those features. With several keys, a fork or a copy got another tenant's, and files outranked commands whatever their order. A copy that existed ignored its new key. A rekey that stalled, or met one damaged reply, left snapshots under the wrong key.

**Test.** `encryption/relatives-share-one-key`, and `a_key_in_the_secret_encrypts_a_volume_and_its_clones` for Kubernetes.
