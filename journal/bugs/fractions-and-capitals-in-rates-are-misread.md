# Fractions and capitals in rates are misread
Cause: answers. State: fixed.

**Found by.** A review of the code that reads rates.
**How it showed.** `4.1G` was 4,099,999,999 bits a second, and so differed from `4100M`. `100MB/S` was taken for 100 Mbps.

**What caused it.** The product of a fraction and its unit was cut off, not rounded. The pattern for bytes knew only a small `s`, while that for bits ignored case.

**The fix.** Rates, sizes and times are rounded. A capital `B` means bytes, whatever follows it.

**The test.** `tests/unit/base/units_test.cc`: `AFractionEqualsItsOtherSpellings` and `ARateIsReadAsPeopleTypeIt`
