# A dormant mount never learnt that another key's volume had its URL

**Found by** an independent tester.

**How it showed.** Each call waited for 40 s, and the daemon read the head without end. It was in no release.

**Cause.** Only a head that decoded could show that the volume had been replaced.

**Fix.** A volume's keys never change. So once a process has opened its head, one that wants another key, or none, is another volume's.

**Test.** `encryption/sleeper-never-learns-that-another-keys-volume-has-its-url`.
