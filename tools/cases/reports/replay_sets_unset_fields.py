"""A signal is a pydantic model of changes, whose validator stamps it with the time. The code applies only the fields that were set.

The worker is restarted, and the replay must see the same fields. In the control there is no stamp.
"""

import lab

CODE = """
import time
from pydantic import BaseModel, model_validator

class Changes(BaseModel):
    seats: int = 1
    meal: str = "any"
    stamp: float = 0

    @model_validator(mode="after")
    def stamped(self):
        self.stamp = self.stamp or (1.0 if CONTROL else time.time())
        return self

change, confirm, stage = Signal("change", Changes), Signal("confirm", None), View("stage", str)

@shop.workflow(expose=True, signals=[change, confirm], views=[stage])
async def booking(flow: Flow) -> dict:
    booked = {"seats": 4, "meal": "any"}
    booked |= (await flow.signal(change)).model_dump(exclude_unset=True, exclude={"stamp"})
    flow.publish(stage, "changed")
    await flow.signal(confirm)
    return booked

serve(shop)
"""


def case(it):
    it.up()
    first = it.worker(CODE)
    it.start("booking", "1")
    it.signal("booking", "1", "change", "a", {"meal": "vegan"})
    lab.need(20, lambda: "changed" in str(it.ask("GET", "/v1/workflows/shop/booking/1/views/stage")), "the change")
    it.stop(first)
    it.worker(CODE)
    it.signal("booking", "1", "confirm", "b")
    result, expected = it.result("booking", "1"), {"seats": 4, "meal": "vegan"}
    return bool(result) and result.get("output") == expected, expected, result


lab.main(case)
