"""Under `up --fail-on-defect`, a defect fails its step."""

from harness.scripts import act, seq

FLAGS = {"--fail-on-defect": None}


def test_an_exception_in_a_handler_fails_its_step_as_a_defect(app, key):
    caught, row = app.run(seq(["catch", act(key, ["set", "a", 1], ["throw"])], act(key, ["get", "a"])))
    assert (caught["kind"], caught["in_doubt"], row) == ("defect", False, [None])
    assert "a bug" in caught["reason"]
