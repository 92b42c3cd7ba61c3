# An upgraded snapshot's mount left its pin behind

**Found by** a tester of the operator's tools, at f13bc70f.

**How it showed.** `tarn destroy` succeeded, but left every file stored and the URL taken.

**Cause.** Each heir took a new pin, and nobody released the old one.

**Fix.** An heir takes over its predecessor's pin, and renews it at once.

**Cost.** None.

**Test.** `upgraded-snapshot-mount-leaves-its-pin`.
