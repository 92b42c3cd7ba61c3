"""96 to 98: a fast log is lost with its mounts, under them, or after a clean unmount."""
import contextlib
import os
import subprocess
import threading
import time

TIMEOUT = 300


def run(rig):
    rig.start()
    volumes = []
    for how in "clean", "crash", "running":
        url, confirmed = f"s3://b/{how}", []
        rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store(f"{how}-log", "--profile", "express")
        rig.tarn("create", url, "--log", "s3://logs/v", check=True)
        tops, end = [rig.mount(name, url=url) for name in "ab"], time.monotonic() + 20

        def write():
            with contextlib.suppress(OSError):
                while time.monotonic() < end + 4 * (how == "running"):
                    (tops[len(confirmed) % 2] / str(len(confirmed))).write_text(str(len(confirmed)) * 100)
                    confirmed.append(time.monotonic())
        (writer := threading.Thread(target=write, daemon=True)).start()
        rig.expect(rig.tarn("move-log", url, "--remove").returncode and rig.tarn("destroy", url, "--yes").returncode, "a mounted volume was not refused")
        time.sleep(end - time.monotonic())
        if how == "clean":
            writer.join(), rig.umount("a"), rig.umount("b")
        if how != "running":
            rig.kill("a"), rig.kill("b")
        os.kill(rig.pids[f"{how}-log"], 9)
        lost = time.monotonic()
        time.sleep(.2)
        subprocess.Popen([rig.binary, "store", "--dir", rig.home / f"{how}-empty", "--listen", rig.env["TARN_LOG_ENDPOINT_URL"][7:], "--profile", "express"], stdout=subprocess.PIPE, env=rig.env).stdout.readline()
        if how == "running":
            time.sleep(4)
            rig.expect(confirmed[-1] < lost + 1, "an emptied log confirmed a commit")
            rig.kill("a"), rig.kill("b")
        done = rig.tarn("export", url, rig.home / f"{how}-first")
        rig.expect(bool(done.returncode) == (how != "clean"), f"{how}: export said {done.returncode} {done.stderr}")
        volumes.append((how, url, confirmed, lost, rig.env["TARN_LOG_ENDPOINT_URL"]))
    time.sleep(62)
    for how, url, confirmed, lost, rig.env["TARN_LOG_ENDPOINT_URL"] in volumes:
        rig.expect(how == "clean" or rig.tarn("move-log", url, "--remove").returncode, "commits were given up unasked")
        rig.tarn("move-log", url, "--remove", *["--accept-loss"] * (how != "clean"), check=True)
        rig.tarn("fsck", url, "--data", check=True)
        top = rig.mount(how, url=url)
        whole = {int(path.name) for path in top.iterdir() if path.read_text() == path.name * 100}
        missing = [when for number, when in enumerate(confirmed) if number not in whole]
        print(how, len(confirmed), len(missing), missing and lost - missing[0], whole == set(range(len(whole))))
        rig.expect(not missing or how != "clean" and lost - missing[0] < 12, f"{how}: too much was lost")
