"""A dataclass's default is one of the program's frozen constants, which the code tests with `is`. The control uses `==`."""

import lab

CODE = """
from dataclasses import dataclass

@dataclass(frozen=True)
class Plan:
    name: str

FREE = Plan("free")

@dataclass
class Signup:
    plan: Plan = FREE

@shop.workflow(expose=True)
async def price(flow: Flow, signup: Signup) -> int:
    return 0 if (signup.plan == FREE if CONTROL else signup.plan is FREE) else 900

serve(shop)
"""


def case(it):
    it.up()
    it.worker(CODE)
    result = it.run("price", "1", {})
    return bool(result) and result.get("output") == 0, "0 cents", result


lab.main(case)
