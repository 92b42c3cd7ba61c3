"""An fstab mount whose env-file was saved with a byte order mark fails with "a line is not of the form NAME=VALUE", which names no line, though every line looks right.

Kind: broken-promise
Needs: plain use (a file that a Windows editor or PowerShell has saved as UTF-8)
Promise: 118, "fstab, automount and the unit work". Also docs/operations.md: "A command says on standard error what failed, why, and what to try."
Cause: `read_variables` in crates/tarn/src/mount_helper.rs takes U+FEFF for part of the first name. Only read.
Fix: strip the mark, and give the line's number in that message. It also refuses a comment that begins with `;`, which systemd accepts
in the same file, and `export` before a tab.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
