"""`tarn quota` on a backup does not keep `tarn copy` from bringing it up to date."""
import os


def run(rig):
    rig.start(latency="1-3")
    (rig.mount("a") / "file").write_text("work")
    rig.tarn("copy", rig.url, "s3://b/backup", check=True)
    rig.tarn("quota", "s3://b/backup", *[] if os.environ.get("CONTROL") else ["--requests", "50"], check=True)
    done = rig.tarn("copy", rig.url, "s3://b/backup")
    rig.expect(done.returncode == 0, f"the next backup fails: {done.stderr.strip()}")
