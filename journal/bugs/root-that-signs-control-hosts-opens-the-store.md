# If a root signs the control hosts, every certificate opens etcd
Cause: hostile. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** With the root in a control host's chain, an administrator's certificate could write to etcd. The documents forbid such a chain, but nothing warned.
**What caused it.** etcd is given the issuer of its own certificate, and admits all that it has signed.
**The fix.** The supervisor and `--check` refuse an issuer that has signed itself.
**Its cost.** A site with such a chain must issue its control hosts' certificates again before it upgrades.
**The test.** `TrustedAuthority.IsNeverARoot`
