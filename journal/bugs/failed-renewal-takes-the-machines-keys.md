# A failed renewal takes the machine's keys

**Found by** a tester of the promises, who tried 118.

**How it showed.** A volume's only mount had a container's role, on a machine whose own role might only read. The container's source answered 503 from before a renewal, when the keys had 60 s left.
The mount began to sign with the machine's keys, and a save failed with `EIO` after 40 s. With no role on the machine, no call was even slow. Beside a steward that had good keys, closes went on.

**Cause.** `keep_fresh` asks the whole chain of sources at each renewal, and [keeps the old keys](../s3-client.md) only if all fail. The chain passes over a source that gives an error, so the next one's keys replace them.
If those are accepted, the mount goes on under an identity that nobody chose for it, until they are next renewed.

**Fix.** The machine's role is the one source that is there without having been chosen. Once any other has given keys, it is no longer asked.

**Cost.** A profile whose role or SSO fails at the start is asked twice. A mount whose source stays down has no keys once its own expire, even if the machine's role could have served.

**Test.** `failed-renewal-takes-the-machines-keys`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. A machine's role alone still works, and so does one behind a source that fails within 8 s. Behind one that takes 17 s [it no longer does](slow-failing-source-hides-the-machines-role.md).
