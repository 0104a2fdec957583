# A file's name in Latin-1 silences its host
Cause: answers. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** An image of a next boot named its base in Latin-1. All domains of that host were listed as unknown, and its drain said "its libvirt does not answer".
**What caused it.** The name went into a need, and protobuf reads no message with a text that is not UTF-8.
**The fix.** Such bytes are left out of a description. That one domain stays in place, with the reason.
**The test.** `tests/defects/guards/file_name_in_latin1_silences_its_host.py`
