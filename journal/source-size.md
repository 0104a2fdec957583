# Why `src/` is not 5,000 lines shorter

The goal was that `src/` would lose 5,000 lines when Gangway stopped restarting domains. **It was missed.** When this was written, `src/` had
67,574 lines, against 67,573 at 872b4a4a. All figures count every line, as `wc -l` does. Later fixes added about a hundred more.

| folder | 872b4a4a | after | change |
|---|---|---|---|
| `libvirt/` (was `guest/libvirt/`) | 11,026 | 10,572 | -454 |
| `control/` | 11,930 | 12,957 | +1,027 |
| `agent/` | 6,207 | 4,688 | -1,519 |
| `ledger/` | 5,002 | 4,856 | -146 |
| `move/` | 2,733 | 2,750 | +17 |
| the rest of `guest/` | 3,278 | 3,398 | +120 |
| `etcd/` | 3,541 | 3,729 | +188 |
| `page/`, `dedup/`, `transfer/`, `placement/` | 7,231 | 7,327 | +96 |
| `vault/`, `replication/` | 3,850 | 3,855 | +5 |
| `net/`, `rack/`, `ca/` | 6,346 | 6,561 | +215 |
| `base/`, `api/`, `cli/`, `daemon/` | 6,429 | 6,881 | +452 |
| all | 67,573 | 67,574 | +1 |

## What was added, and for what

Just after the redesign, 53 files with 5,600 lines had gone. But new files had 5,100, and the files that stayed had not shrunk. Fixes of bugs that
were found afterwards used up the difference. Of those 5,100 lines:

| for | about | files |
|---|---|---|
| the inventory, with libvirt's events and domains' names | 1,200 | `control/inventory/`, `agent/domains/inventory`, `libvirt/inventory/listing`, `domain_events` |
| move files, verdicts and settling | 1,000 | `agent/domains/`, `ledger/rules/domain_moves` |
| stranded domains, `vm settle` and `vm definition` | 500 | `domain_troubles`, `domain_api` |
| the upgrade | 340 | `old_domains`, `old_notes` |
| other bugs: small RAM blocks, stalled disks, a revoked control host, the CPU's limit, stale hashes, renamed hosts | 680 | `domain_memory`, `stalled_disks`, `removal`, `cpu_quota`, `spot_check`, `host_name` |
| parts of deleted or divided files that a move still needs | 1,400 | `libvirt/host/`, `libvirt/inventory/`, `control/fencing` and others |

## What was tried

`libvirt/`, `control/`, `agent/`, `ledger/` and `move/` were read whole. The first three searches below covered all of `src/`.

| search | found |
|---|---|
| identifiers that occur only where they are declared, and functions that no other object file uses | two functions, and a third that served only an unread field |
| fields of `proto/` that nothing writes, or nothing reads | four. Others belong to the API, to etcd's files, or to stored records |
| runs of five lines that occur twice | 79 pairs, mostly lists of constants. The repeated logic that reading found was small: a tombstone, a ping, libvirt's lists |
| includes of which nothing is used, in those five folders | five |
| code only for older programs | one exception in the dry run, and one in a move's list of images. The rest reads what they stored |
| workarounds that the early definition makes needless | none. A domain may still be transient, and a spare copy still outlives a dead daemon |

Together that removed about 50 lines. The guess that the redesign had left much dead code was wrong. To share a piece that is written twice saves little, since
the shared function needs a declaration and a comment.

## What more could go

Each is a feature or a safety check. The figures count whole files, so more would go with each.

| what | lines | price |
|---|---|---|
| emulated guests, with their images and restores | 2,770 | promises 3 and 4 for them, `export-image`, and the guests of most tests and benchmarks |
| the supervisor of etcd | 2,720 | operators run etcd themselves, and nothing keeps a member with an old disk from voting |
| `gangway doctor` and its trial | 1,330 | a fault of the setup shows only in a drain |
| similar pages | 1,030 | more bytes cross the core |
| the latch, the anchor, the idle job, the owners' lock and the read-only mounts | 950 | a spare copy can be resumed, or can take the disks from the guest |
| the checks of other hosts' XML | 780 | a host that has been taken over reaches its neighbours' files |
| links to images | 400 | an image that is replaced in the pause is lost |
| the foresight of plans, and the dry run's comparison of copies | 320 | a dry run passes, and its moves are then refused |

No one of these reaches the goal. The first two together do. Emulated guests are the best candidate, since only domains count in use, and `GuestRecord` would then
serve one kind of owner.
