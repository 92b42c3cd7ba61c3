"""A program that makes its stores to a mapping after it has closed the file, so that no close follows them."""

SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
/* FILE early|late: fills the file with the letter n, and closes it before or after that. */
int main(int count, char **words) {
    struct stat status;
    int fd = open(words[1], O_RDWR), is_early = !strcmp(words[2], "early");
    if (fstat(fd, &status)) return 1;
    char *pages = mmap(0, status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (is_early && close(fd)) return 1;
    memset(pages, 'n', status.st_size);
    return munmap(pages, status.st_size) || (!is_early && close(fd));
}
"""
