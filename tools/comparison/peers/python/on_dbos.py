"""The checkout on DBOS's Python SDK. Each step is checkpointed, and keeps no state in PostgreSQL."""

import json
import os
from collections.abc import Awaitable, Callable

from dbos import DBOS, SetWorkflowID

import checkout
from checkout import Json

DBOS(
    config={
        "name": "checkout",
        "system_database_url": os.environ["DATABASE_URL"],
        "sys_db_pool_size": 50,
        # A process that starts would otherwise recover the workflows that the others are running.
        "executor_id": str(os.getpid()),
    }
)
add, pay = DBOS.step()(checkout.add_in_memory), DBOS.step()(checkout.send)


@DBOS.workflow()
async def bare(id: str, order: Json) -> Json:
    return await checkout.run(id, order, add, pay)


async def app(scope: Json, receive: Callable[[], Awaitable[Json]], send: Callable[[Json], Awaitable[None]]) -> None:
    """Plain ASGI, so that no web framework counts against DBOS. A DBOS queue would add its polling interval."""
    parts = [await receive()]
    while parts[-1].get("more_body"):
        parts.append(await receive())
    with SetWorkflowID(id := scope["path"].rpartition("/")[2]):
        outcome = await bare(id, json.loads(b"".join(part["body"] for part in parts)))
    await send({"type": "http.response.start", "status": 200, "headers": []})
    await send({"type": "http.response.body", "body": json.dumps(outcome).encode()})


DBOS.launch()
