"""A tenant must not lose its cap on requests by going back to before it was set, nor by a compaction or a fork."""

import json


def run(rig):
    def cap_of(url):
        return json.loads(rig.tarn("quota", url, "--json", check=True).stdout)["requests_limit"]

    rig.start(latency="1")
    rig.tarn("snapshot", rig.url, "uncapped", check=True)
    rig.tarn("quota", rig.url, "--requests", "20", check=True)
    rig.tarn("rollback", rig.url, "--to", "uncapped", check=True)
    rig.tarn("gc", rig.url, check=True)
    rig.tarn("fsck", rig.url, check=True)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    rig.expect([cap_of(rig.url), cap_of("s3://b/fork")] == [20, 20], "the cap has gone")
