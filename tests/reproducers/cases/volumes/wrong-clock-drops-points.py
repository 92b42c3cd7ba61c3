"""Mounts and commands whose clocks are two days ahead or behind neither drop a history's points nor misdate their own (promise 170)."""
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

    began, library = time.time(), rig.compile(CLOCK, "-shared", "-fPIC")
    rig.start(latency="2", store_flags=("--signature-seconds", "1000000"))
    for number, days in enumerate((0, 2, -2, 0, 2)):
        env = {"LD_PRELOAD": str(library), "SKEW": str(days * 86400)}
        before = times()
        (rig.mount("a", env=env) / str(number)).write_text("file")
        rig.umount("a").check_returncode()
        rig.tarn("gc", rig.url, env=env, check=True)
        rig.expect(set(before) < set(times()), f"a clock that is {days} days ahead has dropped a point, or made none")
    rig.expect(all(began - 600 < it < time.time() + 600 for it in times()), f"points are misdated: {times()}")
