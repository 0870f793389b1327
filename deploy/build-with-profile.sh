#!/bin/sh
# Makes a release of Baton, with profile-guided optimization: it builds a program that counts its branches,
# runs fleets of that on this machine for about a minute, and builds again by the counts.
#
#     rustup component add llvm-tools
#     deploy/build-with-profile.sh            # target/pgo/baton
#     deploy/build-with-profile.sh wheel      # that, and the wheel which has it, in target/pgo/dist
#
# LLVM_PROFDATA names another `llvm-profdata`, which must have the LLVM version that `rustc -vV` prints.
set -eu
cd "$(dirname "$0")/.."
kind=${1:-program}
case $kind in program | wheel) ;; *) echo "usage: $0 [wheel]" >&2; exit 2 ;; esac
host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
command -v "$profdata" > /dev/null ||
    { echo "error: there is no $profdata: run \`rustup component add llvm-tools\`" >&2; exit 1; }
work=$PWD/target/pgo
baton=$work/$host/release/baton

# Counts are matched by symbols, which depend on Cargo's profile and features. So the two builds differ
# only in RUSTFLAGS. With a target named, build scripts and macros do not get those.
build() (
    export RUSTFLAGS="${RUSTFLAGS:-} $1" CARGO_BUILD_TARGET="$host" CARGO_TARGET_DIR="$work"
    # With a profile, a fat link takes three times as long for no gain that we could measure.
    export CARGO_PROFILE_RELEASE_LTO=thin
    rm -rf "$work/dist"
    case $kind in
        program) cargo build --release --locked ;;
        wheel) python3 -m pip wheel --no-deps --wheel-dir "$work/dist" ./python ;;
    esac
)

start_fleet() {
    rm -rf "$work/fleet"
    BATON_DRAIN_DELAY=0s BATON_DRAIN_TIMEOUT=1s "$baton" up --port 0 --state-dir "$work/fleet" "$@" > "$work/up.log" 2>&1 &
    fleet=$!
    trap 'kill $fleet' EXIT
    until [ -s "$work/fleet/fleet.json" ]; do
        kill -0 $fleet || { cat "$work/up.log"; exit 1; }
        sleep 0.1
    done
}

# A node writes its counts only if it exits by itself, and `baton up` would kill it.
stop_fleet() {
    nodes=$(grep -o '"pid": *[0-9]*' "$work/fleet/fleet.json" | tr -dc '0-9\n')
    for node in $nodes; do kill "$node"; done
    for node in $nodes; do
        while kill -0 "$node" 2> /dev/null; do sleep 0.1; done
    done
    trap - EXIT
    kill $fleet
    wait $fleet
    rm -rf "$work/fleet"
}

# Counting is slow, so a promise about time may break. Only a run with no report is an error.
send() {
    echo "baton bench $*"
    LLVM_PROFILE_FILE=/dev/null "$baton" bench --state-dir "$work/fleet" --seed 1 --drain 0 "$@" | grep '^goodput '
}

build "-C profile-generate -C debuginfo=0"
rm -rf "$work/counts" "$work"/*.profdata
export LLVM_PROFILE_FILE="$work/counts/%m.profraw"

start_fleet --prefill 3 --decode 12 --pages 30000
send --http2 --compress-headers --duration 15
send --duration 8
stop_fleet

start_fleet --gateways 2 --shards 2 --zones 3 --prefill 3 --decode 9 --pages 30000 --page-bytes 128 --host-pages 100000 --sampled
send --http2 --streams-per-connection 2000 --sampled --duration 10
send --http2 --sampled --mix agents --rate 100 --duration 5
stop_fleet

start_fleet --gateways 2 --prefill 1 --decode 2 --pages 50000 --host-pages 100000 --profile instant
send --http2 --mix documents --rate 100 --duration 5
send --http2 --mix fixed --input-tokens 50 --output-tokens 20 --concurrency 5000 --duration 3
stop_fleet

start_fleet --prefill 1 --decode 2 --pages 4000 --page-bytes 65536
send --rate 10 --duration 3
stop_fleet

# Cargo builds again only if the profile's name has changed.
profile=$work/$(date +%s).profdata
# What these fleets never ran, such as TLS, RDMA and the calls to a vLLM, must not be made small and slow.
# With --sparse it has no counts, where zeros would mark it as cold.
"$profdata" merge --sparse --output "$profile" "$work/counts"
build "-C profile-use=$profile -C llvm-args=-pgso=false"
cp "$baton" "$work/baton"
echo "built target/pgo/baton"
