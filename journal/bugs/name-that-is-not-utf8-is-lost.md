# Events name nobody for an administrator whose name is a BMPString
Cause: answers. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** A site's own authority wrote the CN "José" as a BMPString. His drain and his events had no name. As a T61String, his drain was refused, since its record "would be unreadable".
**What caused it.** `subject_field()` in `src/net/identity.cc` copies the raw bytes, and does not convert them to UTF-8.
**The fix.** OpenSSL converts each field to UTF-8.
**The test.** `tests/defects/answers/events_name_nobody_for_a_name_that_is_not_utf8.py`
