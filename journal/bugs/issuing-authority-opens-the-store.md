# Under an issuing authority, any viewer or host can write to the store
Cause: hostile. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** A site had an offline root, an issuing authority, and under that an intermediate for the control hosts alone. With a viewer's certificate, a call to etcd deleted a record.
**What caused it.** `Member::trusted_authority()` gives etcd everything after the first certificate of `tls.certificate`, and not only its issuer.
**The fix.** etcd is given only the certificate that has signed the host's own.
**The test.** `tests/defects/guards/viewer_writes_to_the_store_under_an_issuing_authority.py`
