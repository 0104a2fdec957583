# An independent check of Nova's local disks

Somebody who wrote none of [step 6](nova-disks.md) read Nova 26's source for each path that deletes or makes an instance's files, and then tried those on the lab's cloud, with libvirt 9.0.
`tests/nova/last_copies.py` has a case for each find.

## Found

| | what happened | why |
|---|---|---|
| 1 | A move committed and its rack was called safe, but the root disk's base was gone at the destination | A copied base has its source's time of change. Nova's image cache took it for old and unused, since the instance was still the source's |
| 2 | Each pass of the image cache aborted the moves of that host. By default there is one every 40 minutes, so a longer move could never end | The pass touches each base in use, which looks like a write |
| 3 | With Neutron down, the source's folder stayed for good, with its config drive, and the instance could not return | Nova's completion fails before it cleans up, and only a destination had a note of its folder |
| 4 | After the source was lost and `vm settle --accept-old-disks` had chosen the destination, an evacuation there failed, and one to a third host gave the instance blank disks | Nova had closed the migration, and nothing asked where the disks were |
| 5 | A migration of Nova's own to that destination failed, and its rollback deleted the only good disks | The rollback deletes the folder whose existence has made the migration fail |

In all five, Nova acts on files by its own record of the instance's host, which lags behind Gangway's. The driver had guarded the calls that belong to a migration of Gangway's, and not the others.

Each is fixed, and its case then passed once on the cloud. The cases of 1 and 5 were seen to fail without their fixes. The other three were found with earlier forms of their scripts.

## Held

These ran before the fixes.

- The destination loses power after the handover. The source's copy needs `--accept-old-disks` and boots, and the destination's is kept.
- The source loses power after the handover. The move commits, and the folder goes when that host returns.
- A write that nothing has seen fails the last check. The source's three disks outlast Nova's clean-up as `.kept`.
- The store is lost after the handover. Nova deletes nothing, `vm settle` refuses the source, and all records agree afterwards.
- `images_type = flat`, UEFI, and instances that boot from a volume: with ephemeral and swap disks, with only a config drive, and with no local disk.
- The released driver at the source, under a new `gangwayd`, refuses. The guess was that it would leave an ephemeral disk on another host's base.

## Not tried

A nova-compute that is not root, a resize or its revert, libvirt 11.3, newer releases of Nova, and a source that returns between `vm settle` and the evacuation.
By the code, an evacuation to a third host is still allowed while the chosen host's nova-compute is silent. The instance then gets blank disks, and its own stay on that host.

## Traps

- Stopping the source's daemon when the copies become `.whole` does not prevent the handover. Stopping the destination's does.
- Nova 26 fails to fetch an `aki` kernel when it prepares a migration without local disks. `disable_deep_image_inspection` avoids that.
- A restarted Neutron may answer 500 for ports until it has been asked for its networks.
