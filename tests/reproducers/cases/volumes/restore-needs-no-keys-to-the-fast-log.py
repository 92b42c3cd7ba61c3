"""`tarn restore` makes sure that it reads its mount's volume. It can do that with no keys to the fast log, and with the history off."""


def run(rig):
    rig.start("--log", "s3://l/v", latency="2")
    rig.tarn("history", rig.url, "--keep", "off", check=True)
    (path := rig.mount("a") / "notes").write_text("earlier")
    rig.tarn("snapshot", rig.url, "good", check=True)
    path.write_text("later")
    done = rig.tarn("restore", path, "--from", "good", "--replace", env={"TARN_LOG_ACCESS_KEY_ID": "tarn", "TARN_LOG_SECRET_ACCESS_KEY": "wrong"})
    rig.expect((done.returncode, path.read_text()) == (0, "earlier"), f"the restore exited with {done.returncode}: {done.stderr}")
