"""The lab: an emulated cluster that drains, is struck by faults, and is audited. See ../README.md."""
