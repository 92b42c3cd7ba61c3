"""Under a daemon that may not trace its callers, a `write` to `NAME` after the removal of a directory `NAME.lock` succeeds, so C's streams keep every record.

The program has one thread and gets no signal. The controls are a daemon that sees it, and a lock directory with another name.
"""
import subprocess

RECORDS = 10
WRITER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **arguments) {
    FILE *table = fopen("table", "w");
    for (int record = 0; record < atoi(arguments[2]); record++) {
        if (mkdir(arguments[1], 0777)) return 1;
        fprintf(table, "%999d\n", record);
        if (fflush(table)) perror("fflush");
        if (rmdir(arguments[1])) return 1;
    }
    return fclose(table);
}
"""


def run(rig):
    rig.start(latency="5")
    a, untraced = rig.mount("a"), rig.mount("untraced", prefix=rig.without_tracing())
    writer = rig.compile(WRITER)

    def records_kept(place, lock):
        subprocess.run([writer, lock, str(RECORDS)], cwd=place, check=True)
        return len((a / "table").read_text().split())

    for control in (a, "table.lock"), (untraced, "mutex"):
        assert records_kept(*control) == RECORDS, "a control failed"
    kept = records_kept(untraced, "table.lock")
    rig.expect(kept == RECORDS, f"{kept} of {RECORDS} records were written")
