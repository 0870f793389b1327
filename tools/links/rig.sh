#!/usr/bin/env bash
# Runs `baton bench` on a fleet in which each worker is behind a slow link of its own. Needs root,
# iproute2 and four cores. docs/results.md has the figures.
#
#   rig.sh [OPTIONS] [-- FLAGS OF baton bench]
#
#   --link RATE        each worker's link, each way, as `tc` spells it, or `fast`   [400mbit]
#   --link NAME=RATE   one worker's, as in decode-0=40mbit
#   --racks N          the workers are dealt into so many racks, and each rack shares a link
#   --queue PACKETS    how much each link queues before it drops                    [30 ms of bytes]
#   --prefill N, --decode N, --page-bytes N, --pages N, --roles elastic|fixed       [2, 8, 16384, 120000, elastic]
#   --load X, --seed N, --duration SECONDS, --warmup SECONDS, --drain SECONDS       [1.0, a fresh one, 100, 40, 30]
#   --worker-arg ARG   one more argument for every worker
#   --worker-cpus LIST the only cores for the workers and their NICs, as `taskset` spells them
#   --bench-cpus LIST  other cores for the load generator, which then times a control beside the gateway
#   --baton FILE       the build whose nodes are run                                [the same as --bench]
#   --bench FILE       the build that sends the load                                [target/release/baton]
#   --logs DIR         keep each node's log and last metrics there
set -euo pipefail

# The bridge and the workers' namespaces are private to this run, and go when its processes do.
if [[ ${BATON_RIG:-} != "$$" ]]; then
    BATON_RIG=$$ exec unshare --net --mount "$BASH" "$0" "$@"
fi
mkdir -p /run/netns
mount -t tmpfs rig /run/netns

declare -A links=([all]=400mbit)
declare -A set=([prefill]=2 [decode]=8 [page-bytes]=16384 [pages]=120000 [roles]=elastic
    [load]=1.0 [seed]=$SRANDOM [duration]=100 [warmup]=40 [drain]=30 [worker-cpus]='' [bench-cpus]=''
    [baton]='' [racks]=0 [queue]='' [logs]='' [bench]=$(dirname "$0")/../../target/release/baton)
worker_args=()
while (($#)) && [[ $1 != -- ]]; do
    if [[ $1 == --link && ${2:-} == *=* ]]; then
        links[${2%%=*}]=${2#*=}
    elif [[ $1 == --link && $# -gt 1 ]]; then
        links[all]=$2
    elif [[ $1 == --worker-arg && $# -gt 1 ]]; then
        worker_args+=("$2")
    elif [[ $1 == --?* && -v set[${1#--}] && $# -gt 1 ]]; then
        set[${1#--}]=$2
    else
        sed -n '2,/^set /s/^# \?//p' "$0" >&2
        exit 2
    fi
    shift 2
done
shift || true

baton=${set[baton]:-${set[bench]}}
state=$(mktemp -d)
logs=${set[logs]:-$state}
mkdir -p "$logs"
pids=()
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -r "$state"' EXIT
export BATON_SECRET=$SRANDOM$SRANDOM$SRANDOM$SRANDOM BATON_LOG=${BATON_LOG:-warn}

# start NAME ROLE IP COMMAND…
start() {
    setpriv --pdeathsig KILL "${@:4}" --name "$1" --listen "$3:7000" >"$logs/$1.log" 2>&1 &
    pids+=($!)
    disown
    echo "$1 $2 $3 $!" >>"$state/nodes"
}

# limit RATE DEVICE [FLAGS OF tc]: a token bucket on what leaves by that device.
limit() {
    [[ $1 != fast ]] || return 0
    tc "${@:3}" qdisc add dev "$2" root handle 1: tbf rate "$1" burst 128kb latency 30ms
    [[ -z ${set[queue]} ]] || tc "${@:3}" qdisc add dev "$2" parent 1: pfifo limit "${set[queue]}"
}

# connect NAME IP: a namespace on the hub, or on its rack's bridge.
connect() {
    local bridge=hub rate=${links[all]}
    ((set[racks] == 0)) || bridge=rack-$((${#pids[@]} % set[racks])) rate=fast
    rate=${links[$1]:-$rate}
    ip netns add "$1"
    ip link add "$1" mtu 9000 master $bridge up type veth peer eth0 mtu 9000 netns "$1"
    ip -n "$1" address add "$2/24" dev eth0
    ip -n "$1" link set eth0 up
    ip -n "$1" link set lo up
    limit "$rate" "$1"
    limit "$rate" eth0 -n "$1"
}

net=192.168.0 ids=127.0.1.0:7000,127.0.1.1:7000,127.0.1.2:7000
ip link set lo up
ip link add hub mtu 9000 up type bridge
ip address add $net.1/24 dev hub
for ((rack = 0; rack < set[racks]; rack++)); do
    ip link add rack-$rack mtu 9000 up type bridge
    ip link add down-$rack mtu 9000 master hub up type veth peer up-$rack mtu 9000
    ip link set up-$rack master rack-$rack up
    limit "${links[all]}" down-$rack
    limit "${links[all]}" up-$rack
done
for role in prefill decode; do
    for ((index = 0; index < set[$role]; index++)); do
        name=$role-$index address=$net.$((${#pids[@]} + 2))
        connect "$name" "$address"
        start "$name" "$role" "$address" ip netns exec "$name" \
            ${set[worker-cpus]:+taskset -c "${set[worker-cpus]}"} "$baton" "$role" "${worker_args[@]}" \
            --page-bytes "${set[page-bytes]}" --pages "${set[pages]}" --roles "${set[roles]}"
    done
done
for name in "${!links[@]}"; do
    [[ $name == all || -e /run/netns/$name ]] || { echo "--link $name: no such worker" >&2 && exit 2; }
done
start gateway-0 gateway $net.1 "$baton" gateway --members "$state/members.json" --http 127.0.0.1:8000 --ids $ids
awk '{ printf "%s{\"name\":\"%s\",\"role\":\"%s\",\"address\":\"%s:7000\"}", (NR > 1 ? "," : "["), $1, $2, $3 }
    END { print "]" }' "$state/nodes" >"$state/list"
mv "$state/list" "$state/members.json"
for ordinal in 0 1 2; do
    start ids-$ordinal ids 127.0.1.$ordinal "$baton" ids --ids $ids --ordinal $ordinal \
        --data-dir "$state/ids-$ordinal"
done
"$baton" ids init --ids $ids >/dev/null
"$baton" ids confirm --ids $ids --none-lost >/dev/null

get() { curl --silent --fail --noproxy '*' --max-time 2 "$@"; }
while read -r name role address pid; do
    get --retry 20 --retry-delay 1 --retry-all-errors --output /dev/null "http://$address:7001/health" ||
        { echo "$name did not start:" && cat "$logs/$name.log" && exit 1; } >&2
    echo "$role $pid"
    pgrep --parent "$pid" | sed 's/^/nic /' || true
done <"$state/nodes" >"$state/pids"

if [[ ${set[bench-cpus]} ]]; then
    setpriv --pdeathsig KILL "${set[bench]}" bench control --listen 127.0.0.1:7999 >/dev/null &
    pids+=($!)
    disown
    set -- --control-port 7999 "$@"
fi
setpriv --pdeathsig KILL ${set[bench-cpus]:+taskset -c "${set[bench-cpus]}"} \
    "${set[bench]}" bench --url http://127.0.0.1:8000 --pids "$state/pids" \
    --decode "${set[decode]}" --load "${set[load]}" --seed "${set[seed]}" \
    --duration "${set[duration]}" --warmup "${set[warmup]}" --drain "${set[drain]}" "$@"
while read -r name _ address _; do
    get "http://$address:7001/metrics" >"$logs/$name.metrics" || echo "$name has died" >&2
done <"$state/nodes"
