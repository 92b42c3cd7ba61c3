# What did the fixes since f13bc70f cost?

f13bc70f and 8ab68d5f ran alternately, three times each, on an idle virtual machine of 32 cores (AMD EPYC). Every answer was right.

    tarn-bench tools git-status --runs 1 --target run

| A warm `git status` in a run: median (range) | f13bc70f | 8ab68d5f |
| --- | --- | --- |
| Requests from the kernel | 314 | 38,951 (38,929 to 38,969) |
| The daemon's processor seconds | 0.06 (0.04 to 0.07) | 1.81 (1.65 to 1.95) |

That is the price of a run that sets nothing for git. Each bug's entry says what else its fix may cost.

The main job was tried in the same way, and gave no figures: a limit of 100 s ended every run of both builds before its report.
