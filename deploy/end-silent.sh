#!/bin/bash
# Resets this machine's connections to any of these gateways that is silent for 4 s, so that their
# clients can resume elsewhere. Run it beside nginx or HAProxy. See docs/proxies.md.
#
#   end-silent.sh HOST:PORT...
set -efuo pipefail
export LC_ALL=C

SILENCE_MAX_MS=4000
# A check also times out if this script is paused during it. So a new one has the last word.
LAST_CHECK_MS=250
LOOK_UP_INTERVAL=2

fail() {
    echo "error: $1" >&2
    exit 1
}

[ $# -gt 0 ] || fail "give each gateway's HOST:PORT, as the proxy has it"
hash curl getent ss || fail "install curl, getent and iproute2"
CAP_NET_ADMIN=12
capabilities=$(sed -n 's/^CapEff:\s*/0x/p' /proc/self/status)
((capabilities >> CAP_NET_ADMIN & 1)) || fail "run it as root, or with CAP_NET_ADMIN"
for gateway; do
    # With no port, ss would reset every connection to that machine.
    [[ $gateway =~ ^([[:alnum:].-]+|\[[[:xdigit:]:]+\]):[1-9][0-9]*$ ]] || fail "$gateway: must be HOST:PORT"
done

is_running() { kill -0 $$ 2>/dev/null; }

connections() { ss --tcp --numeric --no-header "${@:2}" state established dst "$1"; }

# The wall clock may step.
now_ms() {
    read -r seconds _ </proc/uptime
    echo $((10#${seconds/./} * 10))
}

# is_silent IP:PORT MILLISECONDS
# A closed port is not silence: a gateway that has drained may still have bytes on their way.
is_silent() {
    local timed_out=28 limit said
    printf -v limit %d.%03d $(($2 / 1000)) $(($2 % 1000))
    said=$(curl --silent --verbose --noproxy '*' --max-time "$limit" "http://$1/health/cancels" 2>&1 >/dev/null)
    [[ $? = "$timed_out" || $said =~ No\ route\ to\ host|is\ unreachable ]]
}

follow_address() {
    local heard_at left
    heard_at=$(now_ms)
    while is_running; do
        left=$((heard_at + SILENCE_MAX_MS - $(now_ms)))
        if is_silent "$1" $((left > LAST_CHECK_MS ? left : LAST_CHECK_MS)); then
            if (($(now_ms) < heard_at + SILENCE_MAX_MS)); then
                sleep 0.1
                continue
            fi
            if is_silent "$1" $LAST_CHECK_MS; then connections "$1" --kill || true; fi
        fi
        sleep 0.4
        heard_at=$(now_ms)
    done
}

# A slow look-up delays no check. A proxy may keep an address that the name has lost, so that is
# followed until it has no connections.
follow_name() {
    local host=${1%:*} addresses address
    local -A followers=()
    while is_running; do
        addresses=$(getent ahosts "${host//[][]/}" |
            sed -n "s/ *STREAM.*//; T; s/.*:.*/[&]/; s/$/:${1##*:}/p") || echo "warning: cannot look up $host" >&2
        for address in $addresses; do
            if [ -z "${followers[$address]-}" ]; then
                follow_address "$address" &
                followers[$address]=$!
            fi
        done
        for address in "${!followers[@]}"; do
            if [[ $addresses && $addresses != *"$address"* && -z $(connections "$address") ]]; then
                kill "${followers[$address]}"
                unset 'followers[$address]'
            fi
        done
        sleep $LOOK_UP_INTERVAL
    done
}

for gateway; do follow_name "$gateway" & done
wait
