# Client-side encryption

JuiceFS and ZeroFS can keep files from the store's owner, and Tarn could not. The aim was a volume whose bucket and cache show no name, byte or secret, at a cost of at most 5% on the main job and 10% on large files.
The danger was omission: fourteen files made frames, and twenty-four decoded heads.

## One owner for frames, and one for heads

Frames used to be made by free functions that took a volume id. They are now methods of a `Framing`, which comes from a head and has its keys. That change was made first, alone, and altered no stored byte.

For the head there were three options:

| Option | What decided it |
| --- | --- |
| Leave it readable, and wrap only its secret and keys | It holds names: each run's first and last key, in the manifest, in recent points and in a copy's draft, and the ranges in a testimony. Each later field would be one more chance to leak. |
| Give `Head::decode` the keys | Every caller would handle keys, and many compare the bytes that they sent with those that they read back. |
| **Encrypt it whole, in the lowest layer of `Store`** | No caller changed. A head that does not open decodes to an error of the same class as a later release's head, which every command already left alone. |

A refusal by the store's layer was the first plan for a wrong key. But many callers take a refusal for a missing permission, and its hint is about AWS's variables.

Pins could not be encrypted whole, since `tarn create` and `tarn destroy` read whom a pin is for when there is no head. So only the runs inside are.

## The cipher

Hollowing stores other bytes under one chunk id, and a prefix can be copied, so a counter cannot be a nonce. Random ones need 192 bits.
XAES-256-GCM is AES-256-GCM under a key that half of the nonce derives, and so runs on the assembly in AWS-LC, which TLS has linked already. That library does not name it, so the derivation is five lines here, on its CMAC, and is checked against the specification's examples.
XChaCha20-Poly1305 would have needed no such lines, but one more library. It was not timed.

**Only chunks have random nonces.** An heir sends its predecessor's segments again, and takes any other bytes in that slot for a seal. A reader knows its pin by its bytes, and a retried swap its head. Random nonces would have broken each of these, and only under faults.
So metadata's nonces are a keyed hash of the identity and the content. Chunks are kept encoded, and would pay a second pass for it.

## Relatives

A fork has all its ancestors' data keys and one of its own. A head is encrypted under its volume's data key, and a process remembers the data keys that it has met, so an heir needs no user's key.

At first a fork or a copy could be given another user's key, and `tarn rekey` could change one. [That was a leak](bugs/fork-with-its-own-key-decrypts-its-parent.md), so all relatives now have one user's key for good.

| Option | What decided it |
| --- | --- |
| Give the parent a new data key at each fork | Running mounts would have to be told, and a template's head would grow with each fork. The fork could still read all that the parent had ever written, such as deleted files in its history. |
| Encrypt everything afresh for the fork | That is `tarn export` and `tarn create --from`, which exist. |
| Refuse another key for a fork, and keep `tarn rekey` for a volume with no relatives | A volume does not know of its copies. Each would open with the old key, and decrypt what its source writes under the new one. |
| **One key, which never changes** | Chosen. Nothing then passes for a boundary that is none. The cost is that a key cannot be rotated without an export. |

A parent and its fork number their writers on from the same id, so their segments have the same names and identities, and the fork has the parent's key. A store could have served one for the other. So a segment must be under the volume's own key.

## What went wrong

- **Every encrypted pin of one length had the same digest.** That was the CRC of the base, which now ended with a frame's CRC of the same polynomial, and the CRC of such a string is a constant. Cleanup reads one pin for each digest, so it deleted runs that snapshots needed.
  All the tests on mounts passed. The simulator's random commands failed on 8 seeds of 40. The digest of an encrypted base is now a hash.
- **Random reads of 4 KiB fell from 8,100 to 860 a second** (once each, on a busy machine). They had relied on plain spans in the disk cache, which the first version simply turned off. GCM is a counter mode, so a span is now decrypted by itself and checked against the checksum that memory keeps.
  A compressed chunk's copy is encrypted on its way to the disk. An encrypted copy of every chunk would have been simpler, and would have halved the cache for files that do not compress.
- **That checksum was at first the CRC that plain volumes use.** A store can flip bits of a counter mode's ciphertext so that the CRC stays the same, and a span that is fetched again reaches the cache unchecked. It is now a GMAC under a key of the process's.
- **A search for planted bytes proves little by itself**, since zstd hides them too. The test also looks for compressed frames, and first runs with no key, where it must find something in every kind of object. That control showed that its pins held no name, and so tested nothing.
- `tarn create` over a volume with another key sometimes spoke of orphans, since it raced the head against the pins, and the snapshots' heads did not open.

Mappings' twins, parked writes and `fsck`'s notes go to local files with no frame. They are encrypted for every volume, under a key that ends with the process, and the tag replaces their checksum. So no flag can be forgotten there.

## Large files

These are rough: `tarn-bench micro large` at c00d84d5, three times each in turn, with the store and the mount on three cores of a busy machine. So the processors were the limit. The bytes do not compress.

| | No key | With a key | Change of the median |
| --- | --- | --- | --- |
| Write, MB/s | 268, 282, 310 | 277, 295, 284 | none |
| Cold read, MB/s | 687, 675, 739 | 642, 612, 590 | -11% |
| Cold read in 16 parts, MB/s | 667, 580, 631 | 561, 513, 550 | -13% |
| Warm read, MB/s | 895, 839, 1,002 | 1,070, 981, 913 | none |
| Random reads of 4 KiB a second | 20,900, 18,100, 30,700 | 15,600, 16,500, 21,400 | -21% |

Three rows miss the target. Two things have not been tried. A chunk is decrypted into a new buffer, where a plain one is only a slice of its frame. And a small read decrypts its whole span of 32 KiB, since the checksum is of the content and not of the ciphertext.
