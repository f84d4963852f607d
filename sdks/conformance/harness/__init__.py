"""The conformance suite's driver: real nodes, one language's application, and a mock of an external system."""
