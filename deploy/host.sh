#!/usr/bin/env bash
# One host's share of a large fleet, or of the load on it. tools/scale/README.md shows a whole run.
#
#   host.sh HOSTS ME up [FLAGS OF baton up]
#   host.sh HOSTS ME load RATE [FLAGS OF baton bench]
#
# HOSTS is a file with `HOST GATEWAYS PREFILL DECODE` on each line, and ME is one of its hosts.
set -euo pipefail

hosts=$1 me=$2 verb=$3
shift 3
line=$(awk -v me="$me" '$1 == me { print senders + 0, $2, $3, $4 } $2 { senders++ }' "$hosts")
read -r index gateways prefill decode <<<"${line:?$me is not in $hosts}"

case $verb in
up)
    ulimit -n "$(ulimit -Hn)"
    if ((gateways)); then
        baton bench control --supervised --listen 0.0.0.0:7999 >/dev/null &
        echo $! >control.pid
    fi
    exec baton up --state-dir baton-state --host "$me" \
        --gateways "$gateways" --prefill "$prefill" --decode "$decode" "$@"
    ;;
load)
    # Each host with gateways is a shard, and sends their part of RATE. The others are only measured.
    shards=$(awk '$2 { senders++ } END { print senders }' "$hosts")
    rate=$(awk -v rate="$1" -v mine="$((gateways * shards))" '{ all += $2 } END { print rate * mine / all }' "$hosts")
    shift
    exec baton bench --state-dir baton-state --shard "$((index % shards))/$shards" --rate "$rate" \
        --http2 --streams-per-connection 2000 --watch-pools --control-port 7999 --out "$me.bench" "$@"
    ;;
*)
    echo "$verb: must be up or load" >&2
    exit 2
    ;;
esac
