"""A check of Gangway's promises, written from its documents alone. See ../PROMISES.md."""
