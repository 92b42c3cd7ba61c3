"""`tarn umount` fails if the main bucket is down for as long as it waits, and the latest files are only in the fast log.

That goes for the steward, and for a mount that is left alone by its steward's death. `tarn gc` afterwards takes the files out of the log.
"""
import shutil
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 240


def run(rig):
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log-store", "--latency-ms", "2")
    rig.start(latency="5")
    names = ("steward", "survivor")
    for name in names:
        rig.tarn("create", f"s3://b/{name}", "--log", f"s3://{name}/log", check=True)
    rig.mount("doomed", url="s3://b/survivor")
    for mount in [rig.mount(name, url=f"s3://b/{name}") for name in names]:
        (mount / "file").write_text("confirmed")
    rig.control(down=True)
    rig.kill("doomed")
    with ThreadPoolExecutor() as pool:
        unmounts = list(pool.map(rig.umount, names))
    rig.control(down=False)

    for name, unmount in zip(names, unmounts):
        if unmount.returncode != 0:
            rig.tarn("gc", f"s3://b/{name}", check=True)
        shutil.rmtree(rig.home / "log-store" / f"{name}.d")
        copy = rig.home / f"{name}.export"
        is_whole = rig.tarn("export", f"s3://b/{name}", copy).returncode == 0 and (copy / "file").exists()
        rig.expect(is_whole, f"the {name}'s unmount gave status {unmount.returncode}, and a file still depends on the log")
