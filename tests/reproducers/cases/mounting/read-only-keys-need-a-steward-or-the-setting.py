"""Where `read-only-keys` is off, as on new volumes and forks, such a mount needs a steward. It is refused without one, or waits for one."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

READER = {"AWS_ACCESS_KEY_ID": "reader"}


def run(rig):
    def is_on(url, *setting):
        return json.loads(rig.tarn("read-only-keys", url, *setting, "--json", check=True).stdout)["read_only_keys"]

    def check_refusal(url):
        (rig.home / "refused").mkdir(exist_ok=True)
        outcome = rig.tarn("mount", url, rig.home / "refused", "--read-only", "--cache-size", "0", env=READER)
        rig.expect(outcome.returncode and "tarn read-only-keys" in outcome.stderr, f"{url} was not refused: {outcome.stderr}")

    rig.start(latency="5")
    rig.expect(not is_on(rig.url), "it is on for a new volume")
    check_refusal(rig.url)
    (rig.mount("writer") / "file").write_text("first")
    file = rig.mount("reader", "--read-only", env=READER) / "file"
    rig.expect(file.read_text() == "first", "a reader beside a steward is wrong")
    rig.umount("writer")
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(file.read_text)
        while "`read-only-keys` is off" not in (rig.home / "reader.log").read_text():
            time.sleep(.05)
        rig.expect(not reading.done(), "a reader has answered with no steward")
        rig.expect(is_on(rig.url, "on") and is_on(rig.url), "it could not be turned on")
        rig.expect(reading.result() == "first", "the reader that waited is wrong")
    rig.umount("reader")
    rig.expect((rig.mount("alone", "--read-only", env=READER) / "file").read_text() == "first", "a reader that is alone is wrong")
    rig.umount("alone")

    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    check_refusal("s3://b/fork")
    point = rig.mount("point", "--read-only", url="s3://b/fork@now", env=READER)
    rig.expect((point / "file").read_text() == "first", "the latest point is wrong")
    rig.tarn("copy", rig.url, "s3://b/copy", check=True)
    rig.expect(is_on("s3://b/copy"), "a copy has lost the setting")
    rig.expect(not is_on(rig.url, "off") and not is_on(rig.url), "it could not be turned off")
    check_refusal(rig.url)
