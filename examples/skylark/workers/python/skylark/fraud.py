"""Step 4: records the attempt against the card, and stops a fraudulent one. Sharded by card."""

import asyncio
from dataclasses import dataclass

from tidewater import Failure, Service, State

from .order import Trip
from .records import record_name


@dataclass(slots=True)
class FraudRecord:
    card: str


@dataclass(slots=True)
class Model:
    """Stands in for a model server that takes this long to answer."""

    seconds: float = 0

    async def suspects(self, card: str) -> bool:
        if self.seconds:
            await asyncio.sleep(self.seconds)
        return card.startswith("fraud-")


model = Model()
service = Service("fraud")
records = service.table("records", FraudRecord)


@service.handler(reads_outside=True)
async def screen(state: State, trip: Trip) -> Trip:
    state.set(records[record_name(state, trip.checkout)], FraudRecord(trip.card))
    if await model.suspects(trip.card):
        raise Failure("fraud", keep_writes=True)
    return trip
