# A drain sends guests into a rack that was to be emptied
Cause: answers. State: fixed.

**Found by.** An independent reviewer.
**How it showed.** `gangway drain --to r03 r01 r02` emptied only r02, into r01 and r03.
**What caused it.** The parser gave `--to` every name but the last.
**The fix.** That is refused, with the right order in the message.
**The test.** `tests/e2e/test_command_line.py::test_places_that_could_be_destinations_are_refused`.
