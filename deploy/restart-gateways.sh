#!/usr/bin/env bash
# Restarts gateways one at a time, and stops if one is silent or has not caught up. A gateway that
# restarts meanwhile could not catch up either, so going on would end with every client's ID refused.
#
#   restart-gateways.sh STATUS RESTART NAME...
#
# STATUS is a command: `baton status`, with the admin URL of every gateway in the fleet.
# RESTART is a command that is given each NAME, and returns once the old process has gone.
# PATIENCE is how many seconds the gateways have to be whole again.
# PAUSE is how many it then waits. It must outlast your balancer's health check.
set -euo pipefail

status=$1 restart=$2
shift 2

until_whole() {
    local said deadline=$((SECONDS + ${PATIENCE:-120}))
    until said=$(bash -c "$status" 2>&1); do
        if ((SECONDS >= deadline)); then
            printf '%s\n\nStopped. Not restarted: %s\n' "$said" "${*:-none}" >&2
            exit 1
        fi
        sleep 0.5
    done
}

while until_whole "$@" && (($#)); do
    echo "restarting $1"
    bash -c "$restart \"\$1\"" restart "$1"
    shift
    # A proxy must have put this one back before the next fails its health check.
    until_whole "$@"
    sleep "${PAUSE:-2}"
done
