# Half a line in `issued.txt` hides all later certificates
Cause: hostile. State: fixed.

**Found by.** An independent review of the leads that `67402373` had left.
**How it showed.** After one `certs issue` on a full disk, `certs revoke` missed a name's newer certificate, and exited with 0.
**What caused it.** The list was appended to, and reading stopped silently at the first bad word.
**The fix.** The list is replaced whole. A line that an earlier release has torn is still read, and any other damage fails the command.
**The test.** `CredentialsTest.HalfALineHidesNoCertificateFromARevocation`
