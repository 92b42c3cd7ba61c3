"""A snapshot cannot be detached by its own URL.

Kind: broken-promise
"""
import os


def run(rig):
    rig.start(latency="0-1")
    (rig.mount("a") / "file").write_text("as it was")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    own_url = f"{rig.url}/snapshot/{next((rig.home / 'store').glob('**/snapshot.d/*')).stem}"
    done = rig.tarn("detach", f"{rig.url}@kept" if os.environ.get("CONTROL") else own_url)
    compared = rig.tarn("diff", f"{rig.url}@kept", rig.url)
    rig.expect(not compared.returncode, f"the detach exited with {done.returncode}, and `tarn diff` then says: {compared.stderr[:80]}")
