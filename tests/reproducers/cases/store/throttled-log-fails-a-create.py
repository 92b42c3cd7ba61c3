"""The fast log's store throttles everything for 8 s. `tarn create --log` and `tarn move-log --to` wait for their turn, and then succeed."""
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    log = rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log-store", "--latency-ms", "2")
    rig.start(latency="5")
    commands = ("create", "s3://b/new", "--log", "s3://fast/log"), ("move-log", rig.url, "--to", "s3://fast/log")
    rig.control(log, throttle_rate=1)
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(rig.tarn, *command) for command in commands]
        time.sleep(8)
        rig.control(log, throttle_rate=0)
    for command, done in zip(commands, runs):
        rig.expect(done.result().returncode == 0, f"`tarn {command[0]}` gave up")
