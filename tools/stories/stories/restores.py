"""A restored cluster has all of its backup, and repeats nothing of the cluster that was lost."""

import json
import shutil
import subprocess
from pathlib import Path

from harness import *

BACKUP = "backup"


def bare_id(charge):
    return json.dumps({"id": charge["checkout"]})


def with_terms(charge):
    terms = {name: charge["body"][name] for name in ("card", "amount", "flight")}
    return json.dumps({"id": charge["checkout"], "effect": "payment/charge", "input": terms})


def restore(shop, gateway, machines, line=with_terms):
    """As the documents say: every id that was charged is in doubt, and the cluster's id gets the mark that `restore` asks for."""
    Path("charged").write_text("".join(line(it) + "\n" for it in gateway.charges()))
    trust = ["--trust-bare-ids"] if line is bare_id else ["--trust-missing-identities"]
    words = ["restore", "--from", BACKUP, "--in-doubt", "checkout/checkout=charged", *trust, "--config", shop.file, "--machine"]
    mark = shop.command(*words, "m0", must=False).stderr.split("with `")[1].split("`")[0]
    shop.edit('"\nsecret_file', mark + '"\nsecret_file')
    for it in machines:
        shop.command(*words, f"m{it}", via=it)


@story(seconds=75)
def machines_that_a_restore_missed_serve_no_empty_shard(is_control):
    """`up` runs on three machines of six before `restore` has. Control: on two. The cluster may wait, but not answer wrongly."""
    gateway, ids = Gateway(), [f"saved-{number}" for number in range(20)]
    old = Machines(6, "old", shards=2).start(*range(6)).ready()
    for it in ids:
        stock(old, f"flights/{it}", capacity=1)
        book(old, it, flight=it)
    old.command("backup", "--out", BACKUP)
    old.kill()

    new = Machines(6, "new", shards=2)
    # The same secret gives the same token, which a cluster that waits does not write down.
    shutil.copy("old.secret", "new.secret")
    new.token = old.token
    restore(new, gateway, range(4 if is_control else 3))
    demand(new.start(*range(6)).becomes_ready() or not is_control, "the cluster does not start")
    paths = [f"/v1/{kind}/{it}" for kind in ("flights", "checkouts") for it in ids]
    statuses = each(lambda path: new.insist("GET", path)[0], paths)
    need("the token to be taken", lambda: 401 not in statuses, seconds=0)
    unknown = statuses.count(404)
    demand(not unknown, f"{unknown} of the backup's 40 flights and checkouts are unknown")


@story(seconds=15)
def a_restore_that_is_cut_short_starts_no_empty_cluster(is_control):
    """`restore` is killed in the middle. Control: it ends. `up` may refuse, but not answer wrongly."""
    Gateway()
    old = Machines(3, "old", shards=4).start(0, 1, 2).ready()
    stock(old)
    book(old, "ada")
    old.command("backup", "--out", BACKUP)
    old.kill()

    def is_cut_short():
        shutil.rmtree("new", ignore_errors=True)
        restoring = spawn("restore", old.program, "restore", "--from", BACKUP, "--dir", "new", "--nothing-in-doubt")
        while restoring.poll() is None and (is_control or not Path("new/.nodes.draft/node-0").exists()):
            pass
        end(restoring)
        return Path("new/.nodes.draft").exists()

    need("the middle of a restore", lambda: is_cut_short() or is_control)
    up, written = spawn("new", old.program, "up", "--dir", "new", "--gateway", Gateway.URL), Path("new/cluster.json")
    need("`up` to start or to refuse", lambda: up.poll() is not None or written.exists())
    if up.poll() is None:
        info = json.loads(written.read_text())
        status, _ = ask("GET", info["ingress"][0], "/v1/checkouts/ada", headers={"Authorization": "Bearer " + info["token"]}, timeout=10)
        demand(status == 200, f"`up` is ready, and answers {status} for a checkout that is in the backup")


@story(seconds=20)
def no_booking_code_is_given_out_again_after_a_restore(is_control):
    """`checkout` is split after the backup, and again after the restore. Control: it is split before the backup."""
    gateway, split = Gateway(), "shards = { checkout = 2 }"
    old = Machines(3, "old").start(0, 1, 2).ready()
    stock(old)
    if not is_control:
        old.command("backup", "--out", BACKUP)
    old.add_growth(more=split)
    old.grow()
    if is_control:
        old.command("backup", "--out", BACKUP)
    before = {book(old, f"old-{number}")["booking"] for number in range(20)}
    old.kill()

    new = Machines(3, "new")
    if is_control:
        new.add_growth(more=split)
    restore(new, gateway, (0, 1, 2))
    new.start(0, 1, 2).ready()
    if not is_control:
        new.add_growth(more=split)
        new.grow()
    shared = before & {book(new, f"new-{number}")["booking"] for number in range(20)}
    demand(not shared, f"{len(shared)} of 20 booking codes were given to two paid checkouts")


def send_again_after_a_restore(gateway, is_the_same, line=bare_id):
    """Ada buys a cheap seat after the backup. After the restore she sends its id again, with that order or with nine dear seats."""
    old = Machines(3, "old").start(0, 1, 2).ready()
    stock(old)
    stock(old, "flights/dear", price=500_000)
    old.command("backup", "--out", BACKUP)
    book(old, "ada")
    old.kill()

    new = Machines(3, "new")
    restore(new, gateway, (0, 1, 2), line)
    new.start(0, 1, 2).ready()
    _, reply = new.insist("PUT", "/v1/checkouts/ada", order("ada") if is_the_same else order("ada", flight="dear", seats=9))
    paid = sum(it["body"]["amount"] for it in gateway.charges("ada"))
    if reply.get("status") == "confirmed":
        demand(reply["amount"] == paid, f"it is confirmed for {reply['amount']}, and the gateway has charged {paid}")
    else:
        demand(not is_the_same, f"she has paid for this very order, and is told {reply}")


@story(seconds=15)
def a_checkout_in_doubt_is_not_confirmed_on_another_orders_charge(is_control):
    """Control: the same order."""
    send_again_after_a_restore(Gateway(), is_control)


@story(seconds=15)
def a_checkout_in_doubt_is_booked_on_its_charge_though_the_gateway_does_not_compare(is_control):
    """Control: one that does."""
    send_again_after_a_restore(Gateway() if is_control else PlainGateway(), True)


@story(seconds=15)
def a_list_with_each_charges_terms_needs_no_gateway_that_compares(is_control):
    """Control: the same order."""
    send_again_after_a_restore(PlainGateway(), is_control, with_terms)


def lose_after_one_booking(capacity=100):
    """Ada books after the backup, and the cluster is lost."""
    old = Machines(3, "old").start(0, 1, 2).ready()
    stock(old, capacity=capacity)
    old.command("backup", "--out", BACKUP)
    book(old, "ada")
    old.kill()
    return old


def refuse_a_list(is_control, text, advice):
    """`text` makes a list from Ada's charge. The control lists it as the guide says, and sends her order again."""
    gateway = PlainGateway()
    old = lose_after_one_booking()
    if is_control:
        new = Machines(3, "new")
        restore(new, gateway, (0, 1, 2))
        _, reply = new.start(0, 1, 2).ready().insist("PUT", "/v1/checkouts/ada", order("ada"))
        charges = len(gateway.charges("ada"))
        return demand((reply.get("status"), charges) == ("confirmed", 1), f"she is told {reply} after {charges} charges")
    Path("charged").write_text(text(gateway.charges("ada")[0]))
    words = ["restore", "--from", BACKUP, "--dir", "new", "--in-doubt", "checkout/checkout=charged", "--trust-missing-identities"]
    done = subprocess.run([old.program, *words], capture_output=True, text=True)
    demand(done.returncode == 1 and advice in done.stderr, f"`restore` exits with {done.returncode}, and says {done.stderr}")
    demand(not Path("new").exists(), "the refusal has left a folder")


@story(seconds=15)
def a_list_of_bare_ids_is_refused_unless_the_operator_trusts_it(is_control):
    """Control: the list has each charge's terms."""
    refuse_a_list(is_control, bare_id, "--trust-bare-ids")


@story(seconds=15)
def a_list_that_is_a_csv_export_is_refused(is_control):
    """Control: the list is as the guide says."""
    refuse_a_list(is_control, lambda it: f"id,amount\n{it['checkout']},{it['body']['amount']}\n", "not a JSON object")


@story(seconds=15)
def a_list_that_came_out_empty_is_refused(is_control):
    """Control: the list is as the guide says."""
    refuse_a_list(is_control, lambda it: "", "--nothing-in-doubt")


@story(seconds=15)
def a_list_whose_field_is_mistyped_is_refused(is_control):
    """`jq '{price}'` gives null for a field that is not there. Control: the list is as the guide says."""
    refuse_a_list(is_control, lambda it: with_terms(it).replace(f'"amount": {it["body"]["amount"]}', '"price": null'), "input.price")


@story(seconds=15)
def a_listed_order_that_finds_the_flight_sold_out_ends_in_doubt(is_control):
    """Bob takes Ada's seat after the restore. Control: there is a seat for each."""
    gateway = Gateway()
    lose_after_one_booking(capacity=2 if is_control else 1)
    new = Machines(3, "new")
    restore(new, gateway, (0, 1, 2))
    book(new.start(0, 1, 2).ready(), "bob")
    _, reply = new.insist("PUT", "/v1/checkouts/ada", order("ada"))
    demand(reply.get("status") == ("confirmed" if is_control else "in_doubt"), f"she has been charged, and is told {reply}")
    demand(len(gateway.charges("ada")) == 1, "she is charged again")
