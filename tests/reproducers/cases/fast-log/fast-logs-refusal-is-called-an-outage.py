"""The fast log's store refuses a wrong key. Commands exit with 5, and not with the 7 that has a control plane try again."""
import os


def run(rig):
    rig.start("--log", "s3://l/v", latency="2")
    prefix = "AWS" if os.environ.get("CONTROL") else "TARN_LOG"
    keys = {f"{prefix}_ACCESS_KEY_ID": "tarn", f"{prefix}_SECRET_ACCESS_KEY": "wrong"}
    for words in ["create", "s3://b/w", "--log", "s3://l/w"], ["gc", rig.url], ["move-log", rig.url, "--to", "s3://l/x"], ["destroy", rig.url, "--yes"]:
        status = rig.tarn(*words, env=keys).returncode
        rig.expect(status == 5, f"tarn {words[0]} exited with {status}")
