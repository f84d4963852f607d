"""A deposit of 100 ends in `Unavailable`, and another client sends it again with the error's `signal_id`, as documented. The first
client then sends a new deposit of 100. It is answered `durable`, and dropped.

A proxy loses the answers for a while. In the control the first client sends the repeat itself.
"""

import contextlib
import socket
import threading

import lab
from tidewater import Client, Cluster, Flow, Service, Signal, Unavailable

bank, deposit = Service("bank", shards=1), Signal("deposit", int)


@bank.workflow(expose=True, signals=[deposit])
async def account(flow: Flow) -> int:
    balance = 0
    while amount := await flow.signal(deposit):
        balance += amount
    return balance


def proxy(url, is_cut):
    host, port = url.removeprefix("http://").rstrip("/").split(":")
    listener = socket.create_server(("127.0.0.1", 0))

    def copy(source, sink, is_lost):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not is_lost():
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for arguments in (near, far, bool), (far, near, is_cut):
                threading.Thread(target=copy, args=arguments, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def case(it):
    cut = threading.Event()
    cluster = Cluster(ingress=[proxy(url, cut.is_set) for url in it.listed["ingress"]], token=it.listed["token"])
    client = Client(cluster, patience=4)
    client.start(account, id="1")
    other = client if lab.CONTROL else Client(cluster)
    cut.set()
    try:
        client.signal(account, deposit, 100, id="1")
        raise AssertionError("an answer got through")
    except Unavailable as error:
        made = getattr(error, "signal_id", None)
    cut.clear()
    # 6fd6bd7e gives no id. The first try did arrive, so nothing needs to be sent there.
    if made:
        assert other.signal(account, deposit, 100, id="1", signal_id=made) == "durable"
    assert client.signal(account, deposit, 100, id="1") == "durable"
    client.signal(account, deposit, 0, id="1", signal_id="end")
    balance = it.ended(account, "1").output
    return balance == 200, "a balance of 200", balance


lab.main(case, bank)
