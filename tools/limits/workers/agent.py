"""The agent's loop and the one step of `src/application.rs`, as a Python worker."""

import asyncio
import secrets
from dataclasses import dataclass

from tidewater import Flow, Service, State, serve

runs, store, model = Service("runs"), Service("store"), Service("model")
total = store.value("total", int)


@dataclass
class Shape:
    shape: str
    calls: int = 0
    answer_bytes: int = 0
    window: int = 0
    call_ms: int = 0


@dataclass
class Prompt:
    context: str
    answer_bytes: int
    call_ms: int


@store.handler
async def add(state: State) -> int:
    state.set(total, (await state.get(total) or 0) + 1)
    return 1


async def answer(prompt: Prompt) -> str:
    await asyncio.sleep(prompt.call_ms / 1e3)
    return secrets.token_hex(prompt.answer_bytes // 2)


ask = model.idempotent("ask", call=answer)


@runs.workflow(expose=True)
async def shape(flow: Flow, it: Shape) -> int:
    if it.shape == "one-step":
        return await flow.call(add, key=flow.id)
    said = "?" * it.answer_bytes
    for _ in range(it.calls):
        said += await flow.call(ask, Prompt(said[-it.window :], it.answer_bytes, it.call_ms), key=flow.id)
    return len(said)


serve(runs, store, model)
