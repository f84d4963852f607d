"""Reads a `perf` profile as call stacks whose frames have the names that `stages.py` knows, inlined ones included."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

FRAME = re.compile(r"\s+([0-9a-f]+) (.*) \((.*)\)$")
SYMBOL_HASH = re.compile(r"::h[0-9a-f]{16}.*")
# The folder of a source file, and the crate that it belongs to.
CRATES = {r"crates/tidewater": "tidewater", r"crates/(\w+)": r"tidewater_\1", r"sdks/rust": "tidewater_sdk", r"examples/(\w+)": r"\1"}


class Sample(NamedTuple):
    thread: str
    frames: list[str]
    """The innermost comes first."""


class Frame(NamedTuple):
    offset: int
    symbol: str
    is_in_program: bool


def read_raw(profile: Path, program: Path) -> Iterator[tuple[str, list[Frame]]]:
    command = "perf", "script", "--input", str(profile), "--no-inline", "--fields", "comm,ip,sym,dso"
    for sample in subprocess.check_output(command, stderr=subprocess.DEVNULL, text=True).strip().split("\n\n"):
        thread, *lines = sample.strip("\n").split("\n")
        matches = filter(None, map(FRAME.match, lines))
        yield thread.strip(), [Frame(int(it[1], 16), it[2], it[3] == str(program)) for it in matches]


def module_of(source: str) -> str:
    """Empty for a file that is not the project's."""
    for folder, crate in CRATES.items():
        if match := re.search(rf"(?:^|/){folder}/src/(?P<path>.*?)(/mod)?\.rs", source):
            return f"{match.expand(crate)}::{match['path'].replace('/', '::')}"
    return ""


def load_bias(program: Path) -> int:
    """What turns an offset in the file into an address of its code."""
    headers = subprocess.check_output(["readelf", "--program-headers", "--wide", program], text=True)
    code = re.search(r"LOAD\s+(\w+) (\w+) .* R E ", headers)
    return int(code[2], 16) - int(code[1], 16) if code else 0


def inlined_frames(program: Path, offsets: list[int]) -> dict[int, list[str]]:
    """For each offset, the project's functions that it lies in, innermost first."""
    bias = load_bias(program)
    command = "llvm-addr2line", "--addresses", "--inlines", "--functions", "--demangle", "--exe", str(program)
    output = subprocess.check_output(command, input="".join(f"{it + bias:x}\n" for it in offsets), text=True)
    frames: dict[int, list[str]] = {}
    for offset, block in zip(offsets, re.split(r"^0x[0-9a-f]+\n", output, flags=re.MULTILINE)[1:], strict=True):
        lines = block.splitlines()
        named = ((module_of(source), function) for function, source in zip(lines[::2], lines[1::2], strict=True))
        frames[offset] = [f"{module} {SYMBOL_HASH.sub('', function)}" for module, function in named if module]
    return frames


def read(profile: Path, program: Path) -> list[Sample]:
    raw = list(read_raw(profile, program))
    inlined = inlined_frames(program, sorted({it.offset for _, frames in raw for it in frames if it.is_in_program}))

    def names(frame: Frame) -> list[str]:
        return [*(inlined[frame.offset] if frame.is_in_program else []), frame.symbol]

    return [Sample(thread, [name for frame in frames for name in names(frame)]) for thread, frames in raw]
