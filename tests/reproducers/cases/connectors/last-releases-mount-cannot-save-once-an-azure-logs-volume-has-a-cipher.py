"""A mount of release 0.2.0 starts and then cannot save, on a volume in S3 whose log is in Azure, once this release has given that server-side encryption.

One mount of this release with AWS_SERVER_SIDE_ENCRYPTION is enough, and it lasts after that has gone. So is `tarn create` or `tarn rekey`. The volume stays at level 2.
It needs LAST_TARN, a build of e47d27c6. CONTROL=1 leaves the variable out.

Kind: hang-or-lapse
Promise: docs/upgrades.md: "Releases that speak a volume's level can mount it together, and any other refuses it untouched".
Cause: `enter_findings` in crates/store/src/store.rs takes out only `encryption.log`. But a log with no cipher of its own gets that of the objects
(`log.or(objects)` in encryption.rs), in 0.2.0 too, which then refuses every write to Azure.
Fix: let a head with a log in Azure name a cipher for its objects only at level 3. Create such a volume there, and refuse `tarn rekey` and enter no cipher below it.
It is new in this release: 0.2.0 refuses to create such a volume.
"""
import os
import subprocess

from azurite import start_azurite


def run(rig):
    start_azurite(rig)
    rig.start("--log", "az://box/log", latency="1")
    (rig.mount("a", env={} if os.environ.get("CONTROL") else {"AWS_SERVER_SIDE_ENCRYPTION": "AES256"}) / "first").write_text("saved")
    rig.umount("a").check_returncode()
    rig.binary = os.environ["LAST_TARN"]
    try:
        earlier = rig.mount("b")
    except RuntimeError as refusal:
        print(refusal)
        return
    saver = subprocess.Popen(["python3", "-c", "import sys; file = open(sys.argv[1], 'w'); file.write('saved'); file.close()", earlier / "second"])
    try:
        rig.expect(not saver.wait(20), "a save has failed")
    except subprocess.TimeoutExpired:
        rig.expect(False, f"a save still waits after 20 s, and the log has {rig.log('b').count('only S3 has that')} refusals")
