"""Clients' tokens, made and revoked while the cluster runs."""

from harness import OneHost, demand, need, story, within


def create(shop, *words):
    return shop.command("tokens", "create", *words).stdout.strip()


def statuses(shop, token, path, ingresses=range(3)):
    return {shop.insist("GET", path, via=it, headers={"Authorization": f"Bearer {token}"})[0] for it in ingresses}


@story(seconds=5)
def a_token_reaches_only_the_workflows_that_it_names(is_control):
    """Control: it names none."""
    for name, workflow, own, other in (
        ("skylark", "checkout/checkout", "/v1/checkouts/none", "/v1/travelers/ada"),
        ("transfers", "bank/open", "/v1/workflows/bank/open/none", "/v1/queries/accounts/balance/ada"),
    ):
        shop = OneHost(name, name=name)
        token = create(shop, "web", *[] if is_control else ["--workflows", workflow])
        found = [statuses(shop, token, path) for path in (own, other, "/v1/cluster/tokens")]
        demand(found == [{404}, statuses(shop, shop.token, other) if is_control else {403}, {403}], f"{name} answered {found}")
        demand(statuses(shop, token[:-1] + "x", own) == {401}, "a wrong token was accepted")
        demand(token not in (shop.folder() / "plan.json").read_text() + shop.log(0), "the token was written down")
        mistyped = shop.command("tokens", "create", "web", "--workflows", "greet", must=False)
        demand(mistyped.returncode == 1 and "no workflow or query `greet`" in mistyped.stderr, mistyped.stderr)
        shop.stop()


@story(seconds=15)
def a_revoked_token_is_refused_everywhere_and_for_good(is_control):
    """One node is down meanwhile, and then all restart. Control: none is down."""
    shop, path = OneHost("hello", "--no-restart"), "/v1/workflows/greeter/greet/none"
    old, shared = create(shop, "web"), shop.info["client_token"]
    if not is_control:
        shop.kill(2)
        need("new leaders", lambda: not shop.leaderless())
    shop.command("tokens", "revoke", "web", "--after-s", "600")
    new = create(shop, "web")
    demand(all(statuses(shop, it, path, range(2)) == {404} for it in (old, new, shared)), "the tokens did not overlap")
    shop.command("tokens", "revoke", "web", "--id", "1", "--after-s", "1")
    shop.command("tokens", "revoke", "shared")
    demand(statuses(shop, shared, path, range(2)) == {401}, "a token outlasted the command that revoked it")
    shop.stop()
    shop.resume()
    demand(within(10, lambda: statuses(shop, old, path) | statuses(shop, shared, path) == {401}), "a revoked token is accepted")
    demand(statuses(shop, new, path) == {404}, "the new token did not outlast a restart")
    listed = shop.command("tokens", "list").stdout.splitlines()[1:]
    demand([line.split() for line in listed] == [["3", "web", "never", "all"]], f"the list has {listed}")
    codes = [shop.command("tokens", "revoke", it, must=False).returncode for it in ("web", "web", "shared", "wbe")]
    demand(codes == [0, 0, 0, 1], f"a revocation, two repeats and a mistyped name exited with {codes}")
    demand(within(10, lambda: statuses(shop, new, path) == {401}), "the token that was revoked last is accepted")
