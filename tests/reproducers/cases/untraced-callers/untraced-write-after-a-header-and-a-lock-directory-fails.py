"""Under a daemon that may not trace its callers, a `write` to `NAME` succeeds after its thread has removed a directory `NAME.lock`, though it began by reading 100 bytes of that file.

The file is then taken for a SQLite database, and committed. The controls are a daemon that sees the program, and a read of another length.
"""
import subprocess

RECORDS = 10
WRITER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **arguments) {
    char header[128];
    FILE *table = fopen("table", "w+");
    if (pread(fileno(table), header, atoi(arguments[1]), 0)) return 1;
    for (int record = 0; record < atoi(arguments[2]); record++) {
        if (mkdir("table.lock", 0777)) return 1;
        fprintf(table, "%999d\n", record);
        if (fflush(table)) perror("fflush");
        if (rmdir("table.lock")) return 1;
    }
    return fclose(table);
}
"""


def run(rig):
    rig.start(latency="5")
    a, untraced = rig.mount("a"), rig.mount("untraced", prefix=rig.without_tracing())
    writer = rig.compile(WRITER)

    def records_kept(place, header_bytes):
        subprocess.run([writer, str(header_bytes), str(RECORDS)], cwd=place, check=True)
        return len((a / "table").read_text().split())

    for control in (a, 100), (untraced, 128):
        assert records_kept(*control) == RECORDS, "a control failed"
    kept = records_kept(untraced, 100)
    rig.expect(kept == RECORDS, f"{kept} of {RECORDS} records were written")
