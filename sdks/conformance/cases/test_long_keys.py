"""Keys that are too long for a step to be told whole."""

from harness.scripts import act


def test_a_handler_is_never_given_a_part_of_its_key(app):
    assert app.run(act("k" * 1024, ["key"])) == ["k" * 1024]
    app.start(["catch", act("k" * 3000, ["key"])]).paused_for("longer than 1024 bytes")
