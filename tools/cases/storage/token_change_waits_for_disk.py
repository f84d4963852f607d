#!/usr/bin/env python3
"""The data disk of `payment`'s leader hangs while ten charges are on a slow way to the gateway. The node hands over, and its calls go
on. Then a token is created. The text log is on another disk. Control: no token is created.

--log: no token is created, and the text log is on the disk that hangs, as it is by default. Control: it is on another.
"""
import http.server
import threading

from lab import *

ORDERS, DELAY, held, decisions = 10, 9, [], {}
BY_LOG = "--log" in sys.argv


class Gateway(http.server.BaseHTTPRequestHandler):
    # When the charges arrive. It counts from the orders, so that a slow host cannot push it past a call's limit of 10 s.
    arrival: float

    def do_POST(self):
        body, is_charge = self.rfile.read(int(self.headers["Content-Length"])), self.path == "/charges"
        if is_charge:
            held.append(body)
            time.sleep(max(0, self.arrival - time.time()))
        status = decisions.setdefault(json.loads(body)["checkout"] if is_charge else self.path.split("/")[2], "approved" if is_charge or time.time() >= self.arrival else "closed")
        self.send_response(409 if is_charge and status == "closed" else 200)
        self.end_headers()
        self.wfile.write(json.dumps({"status": status}).encode())

    def log_message(self, *_):
        pass


def case():
    http.server.ThreadingHTTPServer.request_queue_size = 100
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Gateway).serve_forever, daemon=True).start()
    c = Cluster(3, 1, "--gateway", "http://127.0.0.1:9000")
    disks = [c.dir(n) if BY_LOG and not CONTROL else f"{c.dir(n)}/nodes" for n in c.all]
    [ext4(disk, 200) for disk in disks]
    c.begin()
    assert c.insist("PUT", "/v1/flights/f", {"capacity": 100, "price": 1})[0] == 200
    leader_at = lambda at: next(it["leader"] for it in c.insist("GET", "/v1/cluster", None, at)[1]["shards"] if it["name"] == "payment/0")
    sick = int(within(20, lambda: leader_at(0))[-1])
    other, order = (sick + 1) % 3, {"traveler": "t", "card": "c", "flight": "f", "seats": 1}
    Gateway.arrival = time.time() + DELAY
    with ThreadPoolExecutor(ORDERS) as pool:
        outcomes = [pool.submit(c.insist, "PUT", f"/v1/checkouts/k{number}", order, other) for number in range(ORDERS)]
        assert within(20, lambda: len(held) == ORDERS), "the charges have not left"
        sh("fsfreeze", "--freeze", disks[sick])
        try:
            assert within(30, lambda: c.ask("GET", "/v1/checkouts/none", at=other) and c.ask("GET", "/v1/records/payment", at=other) and leader_at(other) not in (None, f"node-{sick}"))
            say("`payment` has a new leader")
            if not CONTROL and not BY_LOG:
                assert c.insist("POST", "/v1/cluster/tokens", {"client": "shop"}, other)[0] == 200
            failed = [reply for _, reply in (it.result() for it in outcomes) if reply["status"] != "confirmed"]
            read = c.ask("GET", "/v1/flights/f", at=sick)[0]
        finally:
            sh("fsfreeze", "--unfreeze", disks[sick])
    reasons = {it.get("reason") for it in failed}
    return not failed, f"{ORDERS} checkouts confirmed", f"{len(failed)} failed {reasons or ''}, and {read} for a read at the node with the hung disk"


os.environ["DEPOT"] = f"{os.environ['TIDEWATER_BIN']}/skylark"
run(case)
