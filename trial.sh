#!/bin/bash
# Rounds in runs with each trial setting, and then rounds by default with and without seven copies.
cd "$(dirname "$0")"; B=$PWD/thin/tarn-bench; mkdir -p w
wrap() { printf '#!/bin/sh\ncase $1 in store) exec %s "$@";; mount) export X=1 %s;; esac\nexec %s "$@"\n' $PWD/thin/tarn "$3" $PWD/$2/tarn > w/$1; chmod +x w/$1; }
wrap thin thin; wrap fat fat; wrap mi thin LD_PRELOAD=libmimalloc.so.2; wrap reads thin TRY_READS=1; wrap follow thin TRY_FOLLOW=1; wrap seven thin TRY_SEVEN=1
row() { echo "$1: $(grep -E "^\| ($2)" | awk -F'|' '{for(i=3;i<NF;i++){split($i,a," "); printf "%s%s", a[1], (i<NF-1?"/":" ")}}')"; }
S=$RANDOM; R='mount,|status|save|unpack|compile|link,|test,|commit,|TOTAL|GETs|PUTs|the daemons'
for v in $(shuf -e thin fat mi reads follow); do
  timeout 100 $B resume --cold-only --mounts 5 --target run --resumes 3 --seed $S --scratch /dev/shm --tarn $PWD/w/$v 2>&1 | row $v "$R"
done
i=0
for a in "--mounts 1" "--mounts 5" "--mounts 5 --archives 8" "--mounts 5 --profile s3"; do
  timeout 300 taskset -c $i-$((i+7)) $B resume --cold-only $a --target tarn,baseline --resumes 1 --seed $S --scratch /dev/shm --tarn $PWD/w/seven --baseline $PWD/w/thin 2>&1 | row "seven/six $a" "$R" & i=$((i+8))
done; wait
