"""Who gets in when there is not room for all."""

from harness import *


@known_issue("journal/bugs/one-gateway-of-several.md", "the gateway that is well")
@story(seconds=8)
def a_dead_gateway_holds_up_no_checkout_that_goes_to_another(is_control):
    """Of two gateways, one refuses connections. 120 checkouts come, about half for each. Control: both are the one that is well."""
    gateway = Gateway()
    shop = OneHost("skylark", "--gateway", f"{Gateway.URL},{Gateway.URL if is_control else 'http://127.0.0.1:6998'}")
    stock(shop)
    for number in range(120):
        shop.insist("PUT", f"/v1/checkouts/k{number}", order(f"k{number}"), headers={"Prefer": "respond-async"})
    demand(within(4, lambda: len(gateway.charges()) >= 45), f"the gateway that is well got {len(gateway.charges())} charges")
