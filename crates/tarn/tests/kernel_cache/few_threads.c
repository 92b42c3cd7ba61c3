// Preloaded into a daemon: no thread can be started while the file $NO_THREADS exists, nor after the
// first $THREADS_MAX. Each refusal adds a byte to that file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic int started;

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*work)(void *), void *with) {
    const char *most = getenv("THREADS_MAX"), *path = getenv("NO_THREADS");
    int refusals = path ? open(path, O_WRONLY | O_APPEND) : -1;
    if (refusals >= 0) {
        write(refusals, "x", 1);
        close(refusals);
        return EAGAIN;
    }
    if (most && started++ >= atoi(most)) return EAGAIN;
    return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, how, work, with);
}
