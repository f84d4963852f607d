# shellcheck shell=bash
# Runs checks side by side, each on given cores, and prints each one's output in one piece when it ends.

logs=$(mktemp -d)
trap 'wait; rm -rf "$logs"' EXIT
mapfile -t all_cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')

# A small host has no cores to keep apart, so it runs one job at a time on all of them.
is_small_host() { ((${#all_cores[@]} < 24)); }

# cores FROM TO: that part of this host's cores, counted in 32nds.
cores() {
    local from=$(($1 * ${#all_cores[@]} / 32)) to=$(($2 * ${#all_cores[@]} / 32)) IFS=,
    if is_small_host; then echo "${all_cores[*]}"; else echo "${all_cores[*]:from:to-from}"; fi
}

# check NAME COMMAND...: runs the command, and notes a failure for `end_of_stage`.
check() {
    local name=$1 began=$SECONDS verdict=ok log
    shift
    log=$(mktemp -p "$logs")
    "$@" >"$log" 2>&1 </dev/null || { verdict=FAILED; echo "$name" >>"$logs/failed"; }
    printf '\n=== %s: %s, in %d s\n' "$name" $verdict $((SECONDS - began)) | flock "$logs" cat - "$log"
}

# job CORES COMMAND...: runs the command, which may be a function, in the background on those cores.
job() {
    (
        taskset --cpu-list --pid "$1" $BASHPID >/dev/null
        "${@:2}"
    ) &
    started+=($!)
    if is_small_host; then wait; fi
}
started=()

# Waits for all jobs, and exits if any has failed.
end_of_stage() {
    local pid
    for pid in "${started[@]}"; do wait "$pid" || echo "a job that ended early" >>"$logs/failed"; done
    started=()
    if [ -e "$logs/failed" ]; then
        printf '\nFAILED after %d s: %s\n' $SECONDS "$(paste -sd , "$logs/failed")"
        exit 1
    fi
}
