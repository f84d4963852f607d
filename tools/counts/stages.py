"""Reads callgrind's output, and shares its counts out among the stages of a checkout, by call stack."""

import functools
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

COLUMNS = INSTRUCTIONS, ALLOCATIONS, BYTES_COPIED, SYSTEM_CALLS = (
    "instructions",
    "allocations",
    "bytes copied",
    "system calls",
)

# A stack goes to the first of these that any of its frames matches. They take all that is done on their behalf.
OUTER_STAGES = {
    "followers": r"replication::follower::(Applier|Work)",
    "store": r"tidewater_storage::store::(jobs|worker|merge)",
    "outside calls": r"runtime::calls|tidewater::outbound|skylark::gateway",
    "ingress": r"runtime::async_side::(start_thread|respond)|tidewater_node::ingress|tidewater::http|skylark::api",
    "values": r"tidewater_sdk::value",
    "leaders settle": r"executor::verdicts|state_machine::(settling|endings)|shard::watermarks",
}
# Any other goes by the innermost frame that matches one of these.
INNER_STAGES = {
    "steps": r"shard::(executor|effects|leader)|skylark::services",
    "workflow": r"shard::(workflows|admission)|skylark::workflows",
    "WAL, Raft, barriers": r"tidewater_storage::(flush|log|disk)|replication::(Replica::|consensus|flush_queue|proposer)",
    "links": r"net::links|protocol::detour",
    "the loop": r"tidewater_node::(driver|runtime)|protocol::node::",
}
# These threads have one job each. `perf` names a sample's thread, and callgrind does not.
STAGES_OF_THREADS = {"async": "ingress", "calls": "outside calls", "apply": "followers"}
STAGES = [*INNER_STAGES, *OUTER_STAGES, "other"]

ALLOCATOR = re.compile(r"(__rustc::)?__rust_(alloc|alloc_zeroed|realloc)$")
TYPE_ARGUMENTS = re.compile(r"(?<=\w)<[^<>]*>")
PRELOADED = {"memmove", "memcpy"}
# What `count_bytes` of copies.c takes besides one instruction for each byte: two moves, the last round, and the return.
COUNTING_OVERHEAD = 4


@functools.cache
def without_type_arguments(frame: str) -> str:
    """They name modules that the function is no part of: `run_node<skylark::api::Api>` is the whole main thread."""
    shorter = TYPE_ARGUMENTS.sub("", frame.replace("->", ""))
    return frame if shorter == frame else without_type_arguments(shorter)


def stage_of(frames: list[str]) -> str:
    """The innermost frame comes first."""
    frames = list(map(without_type_arguments, frames))
    whole = " ".join(frames)
    outer = (stage for stage, pattern in OUTER_STAGES.items() if re.search(pattern, whole))
    inner = (stage for frame in frames for stage, pattern in INNER_STAGES.items() if re.search(pattern, frame))
    return next(outer, None) or next(inner, "other")


def read_stacks(path: Path) -> Iterator[tuple[list[str], int, int, int]]:
    """Each stack, with the calls that made it, and its own instructions and system calls."""
    names: dict[str, str] = {}
    calls, instructions, system_calls = Counter[str](), Counter[str](), Counter[str]()
    current = {"fn": "", "cfn": ""}
    is_callees_cost = False
    for line in path.open(errors="replace"):
        key, _, value = line.rstrip("\n").partition("=")
        if key in current:
            current[key], _, name = value.partition(" ")
            names.setdefault(current[key], name)
        elif key == "calls":
            calls[current["cfn"]] += int(value.split()[0])
            is_callees_cost = True
        elif line[0].isdigit() or line[0] in "+-*":
            if not is_callees_cost:
                _, *costs = [*line.split(), "0", "0"]
                instructions[current["fn"]] += int(costs[0])
                system_calls[current["fn"]] += int(costs[1])
            is_callees_cost = False
    for number in instructions:
        yield names[number].split("'"), calls[number], instructions[number], system_calls[number]


def count(path: Path) -> Counter[tuple[str, str]]:
    """By stage and column."""
    counts = Counter[tuple[str, str]]()
    for frames, calls, instructions, system_calls in read_stacks(path):
        stage = stage_of(frames)
        if frames[0] == "count_bytes":
            counts[stage, BYTES_COPIED] += instructions - COUNTING_OVERHEAD * calls
        elif frames[0] not in PRELOADED:
            counts[stage, INSTRUCTIONS] += instructions
        # Outside valgrind, a clock is read without entering the kernel.
        counts[stage, SYSTEM_CALLS] += 0 if "clock_gettime" in frames[0] else system_calls
        counts[stage, ALLOCATIONS] += calls if ALLOCATOR.match(frames[0]) else 0
    return counts
