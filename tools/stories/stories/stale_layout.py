"""A node that has not heard of a service that a worker added."""

import shutil

from harness import OneHost, demand, each, need, program, spawn, story


@story(seconds=10)
def a_node_with_an_old_layout_denies_no_run_of_a_newer_service(is_control):
    """After a power cut, an emptied node starts ahead of the others. Control: they start with it."""
    shop = OneHost("transfers", "--no-restart")
    plan = shop.folder() / "plan.json"
    without_greeter = plan.read_text()
    spawn("worker", program("hello"), "worker", "--cluster", shop.folder())
    need("a greeting", lambda: shop.ask("PUT", "/v1/workflows/greeter/greet/first", "Ada")[0] == 200)
    shop.kill(0, 1, 2)
    plan.write_text(without_greeter)
    shutil.rmtree(shop.data(0))
    shop.start(*range(3 if is_control else 1))
    need("the node to listen", lambda: shop.ask("GET", "/healthz")[0] == 200)

    paths = ["/v1/runs/greeter/greet/first", "/v1/runs?ended=true", "/v1/services"]
    for path, (status, body) in zip(paths, each(lambda path: shop.ask("GET", path), paths), strict=True):
        demand(status in (0, 503) or (status == 200 and "greeter" in str(body)), f"{path} gave {status}: {body}")
