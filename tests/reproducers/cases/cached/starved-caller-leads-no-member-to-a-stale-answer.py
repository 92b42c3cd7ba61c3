"""A caller that takes its reply late, beside a stopped daemon, leaves old attributes in the kernel. No question leads a member to them.

The scheduler decides whether an attempt gets that far. The control is a program outside, which is shown the old mode.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import cached
import questions

TIMEOUT = 300
# It uses, at the lowest priority, what it is due over the next seconds, so it does not run again until its rivals have gone.
CALLER = r"""
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>

int main(int count, char **words) {
    struct stat found;
    int directory = open(words[1], O_PATH);
    puts(""), fflush(stdout), getchar();
    sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
    for (clock_t start = clock(); clock() - start < 2000;) {}
    return fstat(directory, &found);
}
"""


def attempt(rig, caller, number):
    there, here = rig.home / "a" / str(number), rig.home / "b" / str(number)
    there.mkdir(0o755)
    member, pinned = questions.Run(rig, here, 3000 + 10 * number, looks=True), ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    outsider = os.open(here, os.O_PATH)
    callers = [subprocess.Popen([*pinned, caller, here], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(8)]
    for it in callers:
        it.stdout.readline()
    cached.warm(here)
    time.sleep(1.1)
    rivals = [subprocess.Popen([*pinned, "sh", "-c", "while :; do :; done"]) for _ in range(8)]
    for it in callers:
        it.stdin.close()
        time.sleep(0.05)
    rig.pause("b")
    there.chmod(0o700)
    for it in rivals:
        it.kill(), it.wait()
    time.sleep(0.1)
    with ThreadPoolExecutor() as pool:
        control = pool.submit(os.fstat, outsider)
        member.ask()
        answers = member.answers(0.5)
        is_planted = control.done() and control.result().st_mode & 0o777 == 0o755
        rig.resume("b")
    answers |= member.answers(60)
    stale = sorted(channel for channel, mode in answers.items() if mode != "700")
    rig.expect(not stale and not member.unanswered, f"stale after {stale}, and silent after {sorted(member.unanswered)}")
    assert member.process.wait(60) == 0
    print(f"attempt {number}: planted {is_planted}")
    return is_planted


def run(rig):
    rig.start(latency="5")
    rig.mount("a"), cached.mount(rig, "b")
    caller = rig.compile(CALLER)
    assert any(attempt(rig, caller, number) for number in range(15)), "no caller was starved until after the change"
