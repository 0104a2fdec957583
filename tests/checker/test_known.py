"""The checker calls a promise kept unless an open defect names it."""

from verdicts import known, table


def test_each_open_defect_names_the_promises_that_it_breaks():
    for script, promises in known.open_defects():
        assert promises and set(promises) <= table.promises().keys(), script
