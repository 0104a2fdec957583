# One TLS key carries a whole disk
Cause: hostile. State: fixed.

**Found by.** An independent review of the design, from RFC 8446, 5.5.
**How it showed.** Only by reading. AES-GCM keeps its margin for about 390 GB with one key, and a disk can be larger.
**What caused it.** OpenSSL never renews a key by itself.
**The fix.** Each sender renews its key after every 256 MiB. A rarer step would be as safe, but no test and few moves would ever take it. It costs 27 bytes each time.
**The test.** `TlsSocket.RenewsItsKeyInALongStream`
