"""One machine of three dies, and its replicas are suspended. The other two are then rebooted, each with its worker.

They serve again, as the manual says. But `up` writes `cluster.json` only when every replica has caught up, so no worker or client
that is given the cluster's folder can start. The control reboots them before the third dies.
"""

import json
import os
import time
import urllib.request
from pathlib import Path

import lab
from fleet import Fleet


def is_ready(url):
    try:
        return lab.OPENER.open(url + "/readyz", timeout=5).status == 200
    except OSError:
        return False


def order(info, id):
    headers = {"Authorization": "Bearer " + info["token"], "Content-Type": "application/json"}
    request = urllib.request.Request(f"{info['ingress'][0]}/v1/workflows/shop/order/{id}", b"100", headers, method="PUT")
    try:
        answer = lab.OPENER.open(request, timeout=12)
        return answer.status, json.load(answer)
    except OSError as error:
        return 0, str(error)


def case():
    bank, fleet = lab.Bank(), Fleet("shop").new_file("127.0.0.2,127.0.0.3,127.0.0.4")
    first = fleet.begin().serve(bank, "bank", "shop")
    info, shards = first.info, len(first.shards())
    first.finish("shop/order", "before", 100)

    def lose_third():
        fleet["m2"].ready().lose()
        logs = [it for name in ("m0", "m1") for it in Path(fleet[name].dir, "logs").iterdir()]
        lab.until(lambda: sum(it.read_text().count("suspended") for it in logs) >= shards, "the suspensions")
        time.sleep(2)

    def reboot_two():
        [fleet[name].ready().lose() for name in ("m0", "m1")]
        fleet.start("m0", "m1")
        lab.until(lambda: all(is_ready(url) for url in info["ingress"][:2]), "/readyz on both")

    if lab.CONTROL:
        reboot_two()
        first.ready()
        lose_third()
    else:
        lose_third()
        reboot_two()

    # As under systemd, the worker is started again whenever it exits.
    source = os.path.join(os.path.abspath(os.environ["TIDEWATER_SOURCE"]), "sdks/python/src")
    env = {**os.environ, "PYTHONPATH": source, "TIDEWATER_CLUSTER": first.dir, "BANK": bank.url}
    worker = [lab.python_with_httpx(), "-B", lab.HERE + "/worker.py", "bank", "shop"]
    lab.spawn(["sh", "-c", 'while :; do "$@"; sleep 1; done', "-", *worker], "again.log", env=env)
    end = time.monotonic() + 60
    while (answer := order(info, "after"))[0] != 200 and time.monotonic() < end:
        time.sleep(0.5)
    has_file = os.path.exists(first.dir + "/cluster.json")
    lab.need(answer[0] == 200 or not has_file, answer)
    last_words = Path(lab.path("again.log")).read_text().strip().splitlines()[-1:]
    got = f"cluster.json is {'there' if has_file else 'missing 60 s after /readyz said 200'}; the order got {answer}; the worker said {last_words}"
    return has_file, "cluster.json on a machine that serves, and an order that ends", got


lab.main(case)
