"""The checkout on Restate's Python SDK. Each step is journaled, and keeps no state in Restate."""

from collections.abc import Awaitable
from datetime import timedelta

import restate

import checkout

bare = restate.Workflow("Bare", journal_retention=timedelta(0))


@bare.main()
async def run(context: restate.WorkflowContext, order: checkout.Json) -> checkout.Json:
    def add(service: str, key: str, count: int) -> Awaitable[int]:
        return context.run_typed(service, checkout.add_in_memory, service=service, key=key, count=count)

    def pay(charge: checkout.Json) -> Awaitable[str]:
        return context.run_typed("payment", checkout.send, charge=charge)

    return await checkout.run(context.key(), order, add, pay)


app = restate.app([bare])
