# A backing file that a domain has left behind blocks its return
Cause: answers. State: open.

**Found by.** A reading of the code.
**How it showed.** A domain leaves with an external snapshot, which is then merged. Its former host refuses it: "already has a file at …; move that away". Nothing is lost.
**What caused it.** Backing files stay at the source, since other domains may need them.
**Why it stays.** Nothing tells that file from a template with one user. If a returning domain could replace it, any host could replace another's templates, and idle overlays would get a wrong base.
**The test.** `tests/defects/answers/own_backing_file_blocks_a_return.py`
