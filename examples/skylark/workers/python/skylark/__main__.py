"""One worker of one service: `python -m skylark SERVICE --cluster FILE`."""

import argparse
import gc
import logging

from tidewater import serve

from . import checkout, fraud, inventory, pricing, seat_hold

SERVICES = {
    it.name: it for it in (checkout.service, inventory.service, seat_hold.service, pricing.service, fraud.service)
}

parser = argparse.ArgumentParser(prog="python -m skylark", description=__doc__)
parser.add_argument("service", choices=SERVICES)
parser.add_argument("--cluster", help="the cluster's folder, or its `cluster.json` [default: $TIDEWATER_CLUSTER]")
parser.add_argument("--machine", help="the cluster's name for this machine")
parser.add_argument("--fraud-ms", type=int, default=0, help="how long the fraud step awaits its model")
parser.add_argument("--poll-ms", type=float, default=0, help="how long to keep looking for work after a request")
arguments = parser.parse_args()

logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
fraud.model.seconds = arguments.fraud_ms / 1000
# A full collection would otherwise walk every module, and hold up all open steps for milliseconds.
gc.freeze()
# At the usual threshold, each burst of runs sets off a collection that finds nothing.
gc.set_threshold(10_000)
poll = arguments.poll_ms / 1000
serve(SERVICES[arguments.service], cluster=arguments.cluster, machine=arguments.machine, window=1024, poll=poll)
