"""Some sets in a pydantic model are written in hash order: in a RootModel, under an enum's key, or within a set.

So a replay in another process does not fit, and the run pauses.
"""

import enum

import lab
from pydantic import BaseModel, RootModel
from tidewater import Flow, Service, Signal, State, View


class Role(enum.Enum):
    ADMIN = "admin"


class Team(BaseModel, frozen=True):
    names: frozenset[str]


class Tags(RootModel[set[str]]):
    pass


class Roles(BaseModel):
    names: dict[Role, set[str]]


class League(BaseModel):
    teams: set[Team]


NAMES = set(["ada", "bob", "cyd", "dee", "eve", "fay", "gus", "hal"])  # noqa: C405
VALUES = {"root": Tags(NAMES), "enum-key": Roles(names={Role.ADMIN: NAMES}), "nested": League(teams={Team(names=NAMES)})}
if lab.CONTROL:
    VALUES = {"plain": Team(names=NAMES)}
shop, go, stage = Service("shop", shards=1), Signal("go"), View("stage", str)


@shop.handler
async def save(state: State) -> None:
    pass


@shop.workflow(expose=True, signals=[go], views=[stage])
async def enrol(flow: Flow) -> None:
    await flow.call(save, VALUES[flow.id], key="k")
    flow.publish(stage, "saved")
    await flow.signal(go)


def case(it):
    for id in VALUES:
        it.client.start(enrol, id=id)
        lab.until(lambda: it.client.view(enrol, stage, id=id), "the step")  # noqa: B023
    it.restart_worker()
    for id in VALUES:
        it.client.signal(enrol, go, None, id=id)
    got = {id: it.settle(enrol, id, 5).state for id in VALUES}
    return set(got.values()) == {"succeeded"}, "all to succeed after a restart of the same code", got


lab.main(case, shop)
