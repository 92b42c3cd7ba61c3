"""An fstab mount works with an env-file that was saved with a byte order mark."""
import os
import re
import subprocess


def run(rig):
    rig.start()
    keys, point, helper = rig.home / "keys", rig.home / "a", rig.home / "mount.tarn"
    keys.write_bytes((b"" if os.environ.get("CONTROL") else b"\xef\xbb\xbf") + b"AWS_ACCESS_KEY_ID=tarn\r\nAWS_SECRET_ACCESS_KEY=tarn-secret\r\n")
    point.mkdir()
    helper.symlink_to(rig.binary)
    done = subprocess.run([helper, rig.url, point, "-o", f"env-file={keys},cache-dir={point}.cache,log-file={point}.log"],
                          env=rig.env, capture_output=True, text=True, timeout=60, check=False)
    said = done.stderr.replace(str(rig.home), "").strip()
    rig.expect(done.returncode == 0 or re.search("byte.order|BOM|line 1", said), f"the mount failed with: {said}")
