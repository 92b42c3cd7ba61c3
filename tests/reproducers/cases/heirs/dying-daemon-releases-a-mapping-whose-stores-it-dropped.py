"""`batch-succeeds-after-a-kill-drops-a-write-back`, under a daemon whose threads learn of the kill milliseconds apart.

The kernel tells a process's threads in the order of their birth. So a preloaded library starts idle ones behind the first reader.
"""
import runpy
from pathlib import Path

IDLERS = r"""
#include <pthread.h>
#include <sched.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
static int readers;
static void *idle(void *unused) { for (;;) pause(); }
int pthread_setname_np(pthread_t thread, const char *name) {
    if (!strcmp(name, "reader") && !readers++) {
        pthread_attr_t manner;
        cpu_set_t here;
        CPU_ZERO(&here);
        CPU_SET(sched_getcpu(), &here);
        pthread_attr_init(&manner), pthread_attr_setstacksize(&manner, 1 << 16), pthread_attr_setaffinity_np(&manner, sizeof here, &here);
        for (int count = 0; count < 3000; count++) pthread_create(&thread, &manner, idle, 0);
    }
    return prctl(PR_SET_NAME, name);
}"""


def run(rig):
    library, mount = rig.compile(IDLERS, "-shared", "-fPIC"), rig.mount
    rig.mount = lambda *words, **options: mount(*words, **options, prefix=("env", f"LD_PRELOAD={library}"))
    runpy.run_path(Path(__file__).with_name("batch-succeeds-after-a-kill-drops-a-write-back.py"))["run"](rig, tries=15)
