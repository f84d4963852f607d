"""Short forms of the commonest operations in a script."""

SIGNAL = ["signal"]


def seq(*operations):
    return ["seq", *operations]


def chain(input, *steps, attempts=None):
    """Each step is a name, a key and perhaps an undo."""
    return ["chain", input, [[*step, None][:3] for step in steps], attempts]


def call(name, key, input=None):
    return chain(input, (name, key))


def add(key, amount=1):
    """Its undo subtracts the amount again."""
    return chain(amount, ("store/add", key, "store/subtract"))


def act(key, *operations):
    return call("store/act", key, seq(*operations))


def charge(name):
    return call("bank/charge", name, name)


def send(name):
    return call("bank/send", name, name)
