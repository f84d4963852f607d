# Safe defaults
