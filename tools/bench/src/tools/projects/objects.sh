# shellcheck shell=sh
cat >unit.c <<'END'
#include <stdio.h>
#include <string.h>
static char text[32];
static int length(int number) { snprintf(text, sizeof text, "unit %d", number); return strlen(text); }
int unit(int number) { return number + length(number); }
END
cc -g -c unit.c -o unit.template
for number in $(seq 2000); do
    objcopy --redefine-sym "unit=unit$number" unit.template "unit$number.o"
done
{
    seq -f 'int unit%g(int);' 2000
    echo '#include <stdio.h>'
    echo 'int main(void) { int sum = 0;'
    seq -f 'sum = unit%g(sum);' 2000
    printf '%s\n' 'printf("%d\n", sum); }'
} >main.c
cc -g -c main.c
