#!/usr/bin/env bash
# One host's part in the bad day of docs/scale.md: its share of the load, and its own faults. The
# fleet was started with `deploy/host.sh HOSTS ME up --faults`. Needs root and jq.
#
#   bad-day.sh HOSTS ME RATE SEED UNIX_TIME_OF_THE_START
#   bad-day.sh report [FLAGS OF baton bench merge] FILES
#
# HOSTS is as for host.sh, and a line may have a fifth word:
#   slow     runs at half speed from 170 s to 230 s: one host of gateways, and one of workers
#   cut      has gateways, but no clients of its own
#   remote   has no nodes. These hosts share one gateway host's load, and send it to the `cut` hosts
#
# Two faults must come from outside: destroy a host of workers at 118 s, and cut the `cut` hosts
# off from all the others from 140 s to 151 s.
set -euo pipefail

if [[ $1 == report ]]; then
    exec baton bench merge --mark "20=no fault" --mark "40..55=cancels race late writes" \
        --mark "70..80=every write held" --mark "100=prefill killed" --mark "118=workers destroyed" \
        --mark "140..151=gateways cut off" --mark "170..230=half speed" --mark "240..270=twice the load" \
        --mark "275=afterwards" "${@:2}"
fi

hosts=$1 me=$2 rate=$3 seed=$4 start=$5
line=$(awk -v me="$me" '$1 == me { print $2, $3, $5 }' "$hosts")
read -r gateways prefill part <<<"${line:?$me is not in $hosts}"

at() { sleep "$(awk -v left="$((start + $1))" -v now="$EPOCHREALTIME" 'BEGIN { print (left > now ? left - now : 0) }')"; }
pids() { jq -r ".nodes[] | select(.role == \"$1\") | .pid" baton-state/fleet.json; }
fault() { baton fault --state-dir baton-state "$@" || echo "$*: not injected everywhere" >&2; }
pin() { for pid in "${@:2}"; do taskset --all-tasks --cpu-list --pid "$1" "$pid" >/dev/null; done; }
urls() { awk "$1"' { for (i = 0; i < $2; i++) print "http://" $1 ":" 8000 + i }' "$hosts" | paste -sd ,; }
half_speed=$(dirname "$0")/half-speed.py

# A shard sends one Nth of the rate that it is given.
read -r shard shard_rate < <(awk -v me="$me" -v rate="$rate" '
    { kind = $5 == "remote" ? "remote" : ($2 && $5 != "cut") ? "local" : "" }
    $1 == me { mine = kind; place = count["local"] + count["remote"] }
    { count[kind]++ }
    END {
        shards = count["local"] + count["remote"]
        share = mine == "local" ? 1 : mine == "remote" ? 1 / count["remote"] : 0
        print place % shards "/" shards, rate * share / (count["local"] + 1) * shards
    }' "$hosts")
if [[ $part == remote ]]; then
    flags=(--threads 1 --url "$(urls '$5 == "cut"')" --spare-url "$(urls '$5 != "cut"')"
        --reconnect --retry-unavailable --cut-off 139..153)
else
    flags=(--threads 3 --state-dir baton-state --watch-pools)
fi
baton bench "${flags[@]}" --shard "$shard" --rate "$shard_rate" --seed "$seed" --start-at "$start" \
    --http2 --streams-per-connection 2000 --duration 290 --warmup 30 --drain 30 \
    --extra 40..55=doomed:0.05 --extra 240..270=peak:1 --control-port 7999 --out "$me.bench" &
generator=$!

if ((prefill)); then
    at 40 && fault delay-writes --up-to 200ms --for 15s
    at 70 && fault hold-writes --for 10s
    at 98 && fault delay-writes --up-to 50ms --for 15s
    # An eighth of them.
    at 100 && pids prefill | sed -n "1,$(((prefill + 7) / 8))p" | xargs kill -KILL
fi
if [[ $part == slow ]] && ((gateways)); then
    # Half the cores at half speed is what gateways have of a halved host that they share with
    # their generator and a tunnel. Their control shares those cores, and the generator has the rest.
    last=$(($(nproc) - 1)) split=$(($(nproc) / 2))
    mapfile -t servers < <(pids gateway && cat control.pid)
    at 169 && pin "0-$((split - 1))" "${servers[@]}" && pin "$split-$last" "$generator"
    at 170 && taskset --cpu-list "0-$((split - 1))" "$half_speed" 60
    pin "0-$last" "${servers[@]}" "$generator"
elif [[ $part == slow ]]; then
    at 170 && "$half_speed" 60
fi
wait "$generator"
