#!/usr/bin/env bash
# Measures goodput against offered load while one thing runs short, and prints a line of
# docs/flat-top.csv for each load. `baton bench curves` draws that file.
#
#   [LOADS="1 2"] curves.sh steps|passes|pages|links|CPU NAME_OF_THE_BUILD [OPTIONS OF rig.sh]
set -euo pipefail

short=${1:?what runs short} build=${2:?a name for the build}
shift 2
small="--link fast --page-bytes 256 --pages 250000" large="--page-bytes 16384 --pages 60000"
core=$(awk -F '[^0-9]' '/^Cpus_allowed_list/ { print $NF }' /proc/self/status)
case $short in
steps) fleet=$small ;;
passes) fleet="$small --prefill 1 --roles fixed" ;;
pages) fleet="$small --pages 10000" ;;
links) fleet="$large --link 400mbit" ;;
CPU) fleet="$large --link fast --worker-cpus $core" ;;
*) echo "$short: must be steps, passes, pages, links or CPU" >&2 && exit 2 ;;
esac

for load in ${LOADS:-0.5 1 1.5 2 3 4}; do
    # A whole core of a fast machine is enough for all ten workers, so they get half of one.
    [[ $short != CPU ]] || taskset --cpu-list "$core" "$(dirname "$0")/../scale/half-speed.py" 90 &
    # shellcheck disable=SC2086
    "$(dirname "$0")/rig.sh" $fleet --load "$load" --duration 70 --warmup 30 --drain 20 "$@" -- --http2 |
        tail -n 1 | tr ' ' '\n' | awk -F = -v key="$short,$build" '{ it[$1] = $2 + 0 } END {
            print key, it["offered"], it["goodput"], it["good_admitted"], it["failed_share"], it["pause_max"] }' OFS=,
    wait
done
