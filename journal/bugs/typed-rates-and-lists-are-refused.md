# Rates and lists are refused as people type them
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** `25G`, `25gbps`, `25Gbit/s` and `r01,r02` were refused. `drain --to r03 r01 --dry-run` said that PLACE is required.
**What caused it.** A rate had one spelling. CLI11 leaves the last word for a required PLACE only at the end of the line.
**The fix.** Those spellings are read, and a rate in bytes is refused as such. The words after each `--to` are kept apart: of exactly two, and with no other PLACE, the second is the place.
**The test.** `ARateIsReadAsPeopleTypeIt` in `tests/unit/base/units_test.cc`, and `test_places_that_stand_apart_from_destinations_are_accepted`.
