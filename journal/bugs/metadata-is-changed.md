# Gangway changes a domain's metadata
Cause: meanwhile. State: fixed.

**Found by.** An independent review of `67402373`, and a later one.
**How it showed.** A move dropped the spaces between its elements. `vm label` erased labels that only the definition had.
**What caused it.** The parser kept white space only where it stood alone. The label was made from the live XML, and written to both.
**The fix.** All white space in the metadata is kept, and each XML is labelled by itself.
**The test.** `tests/defects/belongings/metadata_loses_its_spaces.py`, `tests/defects/belongings/label_erases_the_labels_of_the_next_boot.py`
