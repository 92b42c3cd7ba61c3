// Calls `stat` where few functions may be called: before `main`, in signal handlers that interrupt it, in the children
// of a program that has threads, and under a filter that kills for any other system call. Last, it cancels a thread inside `open`.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

__attribute__((constructor)) static void look(void) {
    struct stat found;
    int before = errno;
    if (stat("d/file", &found) || found.st_size != 2 || errno != before) _exit(1);
    if (!stat("d/absent", &found) || errno != ENOENT) _exit(2);
    errno = before;
}

static void interrupt_soon(void) { setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 100}, 0); }

static void on_alarm(int number) { look(); }

static void *keep_looking(void *nothing) {
    for (int call = 0; call < 5000; call++) look();
    return nothing;
}

static void note_cleanup(void *is_clean) { *(int *)is_clean = 1; }

static void *be_cancelled(void *is_clean) {
    pthread_cleanup_push(note_cleanup, is_clean);
    pthread_cancel(pthread_self());
    open("d/file", O_RDONLY);
    pthread_cleanup_pop(0);
    return 0;
}

#define ALLOW(call) BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)

static void confine(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_ABS, 0), ALLOW(SYS_newfstatat), ALLOW(SYS_stat), ALLOW(SYS_rt_sigreturn),
        ALLOW(SYS_exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) _exit(3);
}

int main(void) {
    pthread_t threads[2];
    signal(SIGALRM, on_alarm);
    for (int at = 0; at < 2; at++) pthread_create(&threads[at], 0, keep_looking, 0);
    for (int child = 0, status; child < 20; child++) {
        if (!fork()) {
            for (int call = 0; call < 200; call++) {
                if (call % 50 == 0) interrupt_soon();
                look();
            }
            confine();
            look();
            syscall(SYS_exit_group, 0);
        }
        if (wait(&status) < 0 || status) abort();
    }
    for (int at = 0; at < 2; at++) pthread_join(threads[at], 0);
    int is_clean = 0;
    pthread_create(threads, 0, be_cancelled, &is_clean);
    pthread_join(*threads, 0);
    return !is_clean;
}
