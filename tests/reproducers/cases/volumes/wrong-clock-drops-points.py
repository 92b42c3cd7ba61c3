"""Mounts and commands whose clocks are two days ahead of the store's, or behind it, date points by the store's and drop none (promise 170).

It is the store's clock that is moved, since a mount reads its own without the C library.
"""
import datetime
import json
import time

CLOCK = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += atol(getenv("SKEW"));
    return result;
}
"""


def run(rig):
    def times():
        points = json.loads(rig.tarn("history", rig.url, "--json", check=True).stdout)["points"]
        return [datetime.datetime.fromisoformat(point["time"]).timestamp() for point in points]

    library = rig.compile(CLOCK, "-shared", "-fPIC")
    for name, skew in ("behind", -2 * 86400), ("ahead", 2 * 86400):
        began, usual = time.time() + skew, rig.env
        rig.env = usual | {"LD_PRELOAD": str(library), "SKEW": str(skew)}
        endpoint = rig.store(name, "--latency-ms", "2", "--signature-seconds", "1000000")
        rig.env = usual | {"AWS_ENDPOINT_URL": endpoint}
        rig.tarn("create", rig.url, check=True)
        for number in range(3):
            before = times()
            (rig.mount("a") / str(number)).write_text("file")
            rig.umount("a").check_returncode()
            rig.tarn("gc", rig.url, check=True)
            rig.expect(set(before) < set(times()), f"at a store that is {name}, a point was dropped, or none was made")
        rig.expect(all(began - 600 < it < time.time() + skew + 600 for it in times()), f"at a store that is {name}, points are misdated")
