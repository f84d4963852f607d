"""The part of Skylark that `skylark up --workers mixed` runs in Python: the workflows and three services."""
