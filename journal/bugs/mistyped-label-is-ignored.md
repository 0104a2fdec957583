# A label whose name is mistyped is ignored in silence
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** Domains with `Isolated="true"` or `isolate="true"` moved without isolation, and one with `Manager="Pacemaker"` was moved. The doctor named none of them.
**What caused it.** `read_labels()` checks the values of known attributes, and ignores other attributes and elements.
**The fix.** An unknown attribute or element makes the labels invalid, and the reason names it. `vm label` does not drop it.
**The test.** `tests/defects/guards/mistyped_label_is_ignored.py`
