#!/bin/bash
n=$(($(cat n 2>/dev/null || echo 0)+1)); echo $n >n; export BATON_BIN=$PWD/build/bin
w() { o=$1; shift; scripts/workload "$@" --out $o | grep -v "time left\|bottleneck\|races\|cost\|faults  " | cut -c1-130 | head -14; }
BIG="hosts.0.count=39000 hosts.0.racks=975 vms.0.count=195000 controllers=6 api_clients=50"
if [[ ! -e src/host/streams.h ]]; then
  case $n in
  1) w a workloads/fleet.toml --seed 4201 --set limit_s=${OLD_LIMIT:-500}; python3 an.py a | cut -c1-450;;
  2) grep -h "attempt_[fw]\|redirect" a/logs/controller* | cut -c10-30,70-330 | head -6;;
  esac
else
  case $n in
  1) (timeout 400 ./prof.sh a attempt_opened 72 7 &) ; w a workloads/fleet.toml --seed 4201; python3 an.py a | cut -c1-450;;
  2) w b workloads/storms/controllers-restart.toml --seed 4202 --set $BIG limit_s=200 actions.0.for_s=25; python3 an.py b | cut -c1-500;;
  3) grep -h "attempt_[fw]\|redirect" a/logs/controller* | cut -c10-30,70-230 | head -3; perf report -i a.perf --sort pid --no-children -g none --stdio 2>/dev/null | grep -v "^#" | grep . | head -12 | tr -s ' \n' ' '; perf report -i a.perf --comm baton-controlle --sort sym --children -g none --stdio 2>/dev/null | grep "baton::control" | grep -v "std::_F" | sed 's/baton::control:://g' | awk '{print $1,substr($4,1,34)}' | head -34 | tr '\n' ' ';;
  esac
fi
exit 0
