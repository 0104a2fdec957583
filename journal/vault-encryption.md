# Encrypting the vault

**Problem.** The vault held guests' memory in the clear, and disks leave hosts: they fail, are returned and are
stolen. The advice was to encrypt `data_dir`, which needs setting up and which nothing checked. Keys may not be on
that disk, must need no setting up, and must survive all that an image survives. Only the ledger does that.

## Where the keys are

| option | why not, or why |
|---|---|
| one key in `Gang`, announced by the rack's lead | every rack would have it, and any host can become the lead and choose it |
| a random key for each log, in a record of that log | the narrowest. But a write to the store for each log, a second for each change of mirror, and a new kind of record to collect |
| one key for the cluster, and all others derived | a backup of the store would open every future vault, and no key could ever be dropped |
| a key wrapped by the host's TLS key | that key is often on the same disk |
| **a random key for each drain, from which a rack's and a log's are derived** | no new write to the store, and no change to the mirror's protocol |

The last was built. Every host of a rack can work out the key of every log of that rack and drain. That gives it
nothing by itself, since reading a frame is allowed separately ([security.md](../docs/security.md)), but a hostile host
that also steals a neighbour's disk can read it. The ledger writes a log's key into each image's record, and drops the
drain's key when the drain finishes.

The first sketch let the destination put the key in the image. A holder keeps one key for each log, so a hostile
destination could then have made the earlier images of its log unreadable, by committing one more with a wrong key.

A holder serves frames without decrypting them. After a restart it has no keys until the ledger answers, and would
otherwise say that sound frames are damaged, which strands a guest.

The host's TLS key still yields the keys, to somebody who can reach a control host before it is revoked. Only a TPM or
an operator's secret would close that, and both need setting up. The documents say so.

## The cipher

One core of an EPYC, 256 KiB in the cache:

| | GB/s |
|---|---|
| XXH3, the checksum that it replaces | 11.2 |
| AES-256-GCM, OpenSSL 3.0 | 4.2 |
| AES-256-GCM, libipsec-mb (VAES) | 15.6 |

So libipsec-mb is used where it runs, and OpenSSL elsewhere. In a profile of one run of `standard` at `6112a9e`, on a
busy machine, encrypting took 0.5% of the daemons' CPU and decrypting 1.3%. That is before subtracting the checksums.
At OpenSSL's rate it would have been several times as much, and a processor without VAES will pay that.

Most of the decrypting is the mirror's check of each frame. It could check the label alone, since the bytes came by
TLS. It was kept: it is what stops a frame that was spoiled in the writer's memory from becoming both copies.

Nonces are 88 random bits. A counter would need the frame's place, which is known only after the frame has been
encrypted in a pool; and a copy in another rack is encrypted again, with another origin, by another host. A log has at
most 2^24 frames, so the chance of a repeat under one key is below 2^-40.

## Old vaults, and the log of arrivals

Refusing an old vault would have left every guest without an image at the upgrade. Reading it takes 60 lines. It was
tried by hand with the older programs: a drain, a blackout, an upgrade and one wiped disk. All four guests were
restored, the lost copies were made again, and the exports were equal.

The log of arrivals could hold keyed digests. But the independent checker compares them with pages that it hashes
itself, and would then need the key and have to trust the daemon's way of using it. So the log stays as it is, off
by default, and may not lie under `data_dir`.
