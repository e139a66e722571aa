#!/bin/bash
# prof.sh OUT PATTERN DELAY SECONDS: profiles that run's controllers once its logs have the pattern
until grep -qs "$2" $1/logs/controller*; do sleep 1; done; sleep $3
P=$(for p in $(pgrep -x baton-controlle); do readlink /proc/$p/fd/2 | grep -q "$(realpath $1)/" && echo $p; done | paste -sd,)
echo $P > $1.pids; perf record -q -F 199 -g -o $1.perf -p $P -- sleep $4
