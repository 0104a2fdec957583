# `vm list` says that a lost domain runs at its destination
Cause: down. State: fixed.

**Found by.** Following the manual in a lab.
**How it showed.** A source lost power during a move, and was confirmed off. For some seconds `vm list`, and for ever the event `stranded`, advised `vm settle --on` the destination, "where it runs". It ran nowhere.
**What caused it.** The destination's last list still had the QEMU that was waiting for the pages, and any process counted as running.
**The fix.** The advice passes over a copy that is only arriving at that move's destination.
**The test.** `DomainsTest.TheEmptyCopyOfALostSourcesMoveIsNotSaidToRun`
