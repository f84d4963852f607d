"""Plays the protocol's example conversations over loopback sockets."""

import asyncio
import json
import re
from pathlib import Path

import pytest
from shop import shop
from stand_in import node, running

FOLDER = Path(__file__).parents[2] / "protocol" / "conversations"


def conversations():
    for file in sorted(FOLDER.glob("*.txt")):
        text = re.sub(r"\n +", " ", file.read_text(encoding="utf-8"))
        for conversation in re.split(r"^== ", text, flags=re.MULTILINE)[1:]:
            title, *lines = conversation.split("\n")
            yield pytest.param([line for line in lines if line and line[0] != "#"], id=f"{file.stem}: {title}")


def matches(pattern, value):
    if pattern == "*":
        return True
    if pattern == "?":
        return value is None
    if isinstance(pattern, str) and pattern.startswith("~"):
        return isinstance(value, str) and pattern[1:] in value
    if type(pattern) is not type(value):
        return False
    if isinstance(pattern, list):
        return len(pattern) == len(value) and all(map(matches, pattern, value))
    if isinstance(pattern, dict):
        pattern = {key: it for key, it in pattern.items() if it != "?" or key in value}
        return pattern.keys() == value.keys() and all(matches(pattern[key], value[key]) for key in pattern)
    return pattern == value


def test_the_conversations_are_found():
    assert len(list(conversations())) > 50


@pytest.mark.parametrize("lines", list(conversations()))
async def test_conversation(lines):
    async with node() as stand_in, running(shop, cluster=stand_in.cluster()) as (worker, _):
        link = await stand_in.endpoint()
        for line in lines:
            match line.split(" ", 2):
                case [">", id, text]:
                    link.send_text(int(id), text)
                case ["<", id, text]:
                    reply = await link.next(int(id))
                    assert matches(json.loads(text), reply), f"{line}\nbut the worker sent {json.dumps(reply)}"
                case ["!", "manifest", text]:
                    assert matches(json.loads(text), link.manifest), json.dumps(link.manifest)
                case ["!", "bytes", digits]:
                    link.writer.write(bytes.fromhex(digits))
                    await asyncio.sleep(0.01)
                case ["!", "stop"]:
                    worker.stop()
                case ["!", "closed"]:
                    # The worker closes a silent connection anyway, after ten seconds.
                    await asyncio.wait_for(link.closed(), 8)
                    link = None
                case ["!", "reconnected"]:
                    if link:
                        link.writer.close()
                    link = await (await stand_in.accept()).welcome()
                case _:
                    pytest.fail(f"unknown line: {line}")
        if link:
            assert await link.ask(0, ["ping", 0]) == ["pong", 0]
            assert not any(link.unread.values())
