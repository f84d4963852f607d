"""The kinds of cluster that several folders of cases use. Each folder's `lab.py` adds what is its own."""
