# The cliffs

[`tools/limits`](../tools/limits/README.md) has each row. [Agents and reads](agents-and-reads.md) has the decisions.
