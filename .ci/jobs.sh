# shellcheck shell=bash
# Runs checks side by side, each on given cores, and prints each one's output in one piece when it ends.
# The caller sets `keeps_going`, and `only`: a pattern for the names of the checks to run.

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
    [[ $name =~ ${only:-.} ]] || return 0
    log=$(mktemp -p "$logs")
    "$@" >"$log" 2>&1 </dev/null || { verdict=FAILED; echo "$name" >>"$logs/failed"; }
    printf '\n=== %s: %s, in %d s\n' "$name" $verdict $((SECONDS - began)) | flock "$logs" cat - "$log"
    printf '%6d %6d  %-6s  %s\n' "$began" $((SECONDS - began)) $verdict "$name" >>"$logs/times"
}

# job CORES COMMAND...: runs the command, which may be a function, in the background on those cores.
job() {
    (
        taskset --cpu-list --pid "$1" $BASHPID >/dev/null
        "${@:2}"
    ) &
    started+=($!)
    if is_small_host; then await_jobs; fi
}
started=()

await_jobs() {
    local pid
    for pid in "${started[@]}"; do wait "$pid" || echo "a job that ended early" >>"$logs/failed"; done
    started=()
}

# Waits for all jobs. If any has failed, ends the run, unless that is to keep going.
end_of_stage() {
    await_jobs
    [ ! -e "$logs/failed" ] || "${keeps_going:-false}" || conclude
}

# Prints when each check began and how long it took, and exits with the verdict.
conclude() {
    [ -e "$logs/times" ] || { echo "FAILED: no check has run"; exit 1; }
    printf '\n began   took  (seconds)\n'
    sort --numeric-sort "$logs/times"
    [ ! -e "$logs/failed" ] || { printf '\nFAILED after %d s: %s\n' $SECONDS "$(paste -sd , "$logs/failed")"; exit 1; }
    printf '\nAll checks%s passed, in %d s.\n' "${only:+ that match $only}" $SECONDS
}
