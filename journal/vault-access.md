# Who may read and write a vault

**The problem.** A log's id was treated as a secret that opened the log, and a write key as one that
allowed adding to it. An independent review of f0f4536 got both with one host's certificate.

- A frame's id is the log's id plus a small number. Sources are told it, and so is any host that lists
  crossings. With it a host read 512 of 512 pages of an isolated guest, with no drain open.
- Every `PutFrame` carried the write key, which was good at any offset and on the writer too. A host that
  had been offered one frame overwrote both copies of images that did not name it.
- A lead could announce a drain that had ended, and a source could open a move to any destination.

The wrong guess is on record in [hostile-hosts.md](hostile-hosts.md): we found one place that told the id,
and closed that place. Our tests then passed because their attacker tried the id 1. An id that is used for
naming reaches logs, errors and counts. Now no id is secret, and the tests hand the attacker all of them.

## Who writes a log

| option | why not, or why |
|---|---|
| a record for each log, with its writer, mirrors and key | the first plan. It puts two transactions before a host's first frame and one before each new mirror, and needs tidying. The keys turned out not to need it |
| the id is a hash of the writer's name and a nonce | a hostile host can search for a nonce. Against any of 32 logs that is 2^59 hashes, which can be bought |
| **half of the id is a hash of the gang and the name** | there is nothing to search, since the authority chooses names. Nobody needs a round trip to check it |

The hash is the low half. A frame's id adds its extent to the log's id, and with the random part low, two
logs of one host would often have frames with equal ids.

The ledger does not record mirrors. A writer has every page already, so a record would not stop a hostile
one, and an honest one only needs a true list of hosts.

## What a lead may say

Reading with the question "what if the lead made this up?" found more than the review had.

| the lead could | now |
|---|---|
| announce a gang with `copies = 8`, and so mirror its whole rack; or with `copies = 1` | a gang's terms come from the ledger. The announcement only says when to start |
| list only itself and the writer, and so be the mirror | the writer tries the ledger's hosts in order. Those that the lead has lost are dialled at once, for a quarter of the usual time |
| tell the mirror that the writer is lost, so that it refuses and is passed over | that refusal is of its own kind, and the writer stays with that mirror |
| tell the coordinator that a holder is away, and be given the new copy | the coordinator dials the holder itself |
| change an order's destination, or repeat an open move's id with another | orders are signed, and the source compares the order with the record |

Orders could have been written to the ledger instead. That is one more transaction before each move, and
most of a list of orders is never started. A signature is 16 bytes.

## Permissions without round trips

A host asks the ledger once for each gang, as soon as the lead announces it. The answer lists which hosts may
fetch whose pages. It asks again every 10 s, when the rack's view changes, and before it refuses a call. So
a refusal is never stale, and a permitted call waits only if its caller has just become a destination.

On `standard` with guests of 64 MiB (120 moves, 22 hosts, 22 s) all hosts together made 115 such calls, and
none made more than 8. The functions that check permissions had about 100 of the daemons' 65,549 samples
in `perf`. That is one run on a busy machine, and says nothing about time.

## Wrong frames with right checksums

Every holder has the log's key, so encryption does not stop a holder from forging a frame.

| option | why not, or why |
|---|---|
| the writer signs, or lists a SHA-256 of, every frame | it hashes all stored bytes again in every drain, an estimated 2% of the CPU, for a repair that seldom comes. And the writer may be the hostile one |
| fetch into a staging file, and copy it in once it matches the root | twice the disk and the writes, for every honest repair |
| erase a copy that fails its root | it would erase a nearly whole copy after one bad frame from a hostile host |
| **store only where no sound frame lies, check the root, and replace frames only with proof** | an honest repair costs one more read and hash. The slow path runs only after a lie |

Two cases shaped the slow path. Images share frames, so a forged frame can be right for the image that is
being repaired and wrong for another: replacements are therefore proved against every image held in that
log. And a forged manifest could list another image's frames, which this host would then serve to the
forger. So the ledger has the manifest's digest, and the manifest has those of its maps.

A holder must open an image to know which frames it may serve, even when its own maps are damaged. It gets
them from the other holder, which may be doing the same. That ends, because a manifest is served without
opening anything, and a map with only the manifest.

## Not closed

- A destination reads the pages that its guests may share. It knows only short names, so it has nothing
  with which to prove that it was offered one.
- A holder gets whole frames. Blanking the slots of other guests would give each holder its own version of a
  frame, and holders could no longer repair each other.
- A lead can hide hosts from placement. The coordinator would have to watch every host itself.

`docs/security.md` lists these and the rest.
