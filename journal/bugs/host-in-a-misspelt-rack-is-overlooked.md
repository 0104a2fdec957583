# A host for guests in `r1` is not in `r01`, and nothing warns of it
Cause: safe. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** The doctor said nothing of it, and `drain r01` said "Safe to switch off" while that host ran a guest.
**What caused it.** Only the racks of [control hosts](control-host-in-rack01-is-not-in-r01.md) are compared by their likeness.
**The fix.** A rack is not safe while its drain leaves out a host whose rack is another spelling of it. Such a drain, its dry run and a roll are refused, and name the remedy.
The first fix was only a warning of the doctor, since racks such as `1-11` and `11-1` are alike too. The verdict uses a stricter likeness: case, punctuation, leading zeros, and `rack` for `r`. Numbers stay apart.
Two real racks that are called `r1` and `r01` must now be drained together, or by their hosts. A host with a wholly wrong rack cannot be noticed, since only its certificate says where it stands.
**The test.** `tests/defects/safe/host_in_a_misspelt_rack_is_overlooked.py` and `RollTest.ARackIsSafeOnlyWithEverySpellingOfItsName`
