# A second list of revocations in DER is skipped in silence
Cause: hostile. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** The lists of two authorities were joined with `cat`. The daemon loaded the file without a warning, and a revoked administrator stayed admitted.
**What caused it.** `read_revocation_lists()` takes any bytes without a first line of PEM for the end of the file, once it has one list.
**The fix.** A file is refused if it has binary bytes, or more first lines of lists than were read.
**The test.** `tests/defects/guards/appended_list_in_der_is_skipped.py`
