"""A year of maintenance, and the model that judges it. See ../README.md."""
