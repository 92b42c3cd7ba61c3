# An upgrade ended the mount of a backup's point

**Found by** a tester of the operator's tools, at f13bc70f.

**How it showed.** After the next `tarn copy`, an upgrade hung that mount for 25 s and then ended it.

**Cause.** A point is shown with the secret of its volume's present head, which the copy had replaced. So each heir took it for another volume.

**Fix.** The first daemon leaves its heirs the snapshot's own URL, its head and the id of its pin. The trial is given the same, and reaches the volume by the heir's own function.

**Cost.** None.

**Test.** `upgrade-ends-a-points-mount-after-the-next-backup`.
