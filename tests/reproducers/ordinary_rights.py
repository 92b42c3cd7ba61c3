"""A daemon that may search only what an ordinary user may. It stands for one without root, which cannot open /dev/fuse here.

Root cannot mount without those rights, so its threads give them up as they start.
"""

SHIM = r"""
#include <dlfcn.h>
#include <linux/capability.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
struct start { void *(*work)(void *), *argument; };
static void *begin(void *boxed) {
    struct start start = *(struct start *)boxed;
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2];
    free(boxed);
    syscall(SYS_capget, &header, sets);
    sets[0].effective &= ~(1 << CAP_DAC_OVERRIDE | 1 << CAP_DAC_READ_SEARCH);
    if (syscall(SYS_capset, &header, sets)) abort();
    return start.work(start.argument);
}
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*work)(void *), void *argument) {
    struct start *boxed = malloc(sizeof *boxed);
    *boxed = (struct start){work, argument};
    return ((typeof(pthread_create) *)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, begin, boxed);
}
"""


def ordinary_rights(rig):
    """The environment for `rig.mount`."""
    return {"LD_PRELOAD": str(rig.compile(SHIM, "-shared", "-fPIC"))}
