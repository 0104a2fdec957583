# A dry run adds up local files, and old copies give way to their own disks

**The problem.** A host said of each file alone whether it had the place and the room. So a dry run [passed files that did not fit together](bugs/dry-run-passes-disks-that-do-not-fit-together.md).

**The design.** After each plan, the dry run asks each destination about the files that it would get. The answer has the file system, its spare bytes, and the bytes that this file needs there.
`PlannedFiles` books them in the plan's order, with a claim for each path. A domain that does not fit is ruled out for that host, and the plan is made again.
The domains that did fit on that host are bound to it. Otherwise the next plan could move them away, and the refusals would be wrong. What is unsettled after 10 s is an obstacle.

| option | why not |
|---|---|
| One figure of free space for each host, as a stock of the placement | A host may have several file systems. What a file needs also depends on the host, which may have it already, or have its old copy |
| A stock for each path | A hundred domains may share one base, while another hundred have a different one under that name |
| Ask the old need again, with the sum in place of the size | The coordinator does not know which paths share a file system |
| The same check in a drain's plans | A destination refuses such a move before any byte crosses, and the drain then tries another host. Only the dry run's answer was wrong |

The booking is greedy, as a drain is. Where room is very tight, the two may choose differently. A host of an older release gives no figures, and is not checked.

## Old copies

A return to a host that is over half full [had no room](bugs/own-old-copy-blocks-a-return.md) beside the copies that its drain had left.

| option | result |
|---|---|
| Name the old copy in the refusal | The operator would remove it, and all of the disk would cross again |
| Always write into the old copy | It is the last resort if the other host is lost, and most hosts have room for both |
| Let any old copy give way | Another domain would lose its last resort |
| **Only that disk's own, and only if that makes enough room** | Chosen. The copy becomes the move's hint, so only changed blocks cross |

A copy that any program has open [does not give way](bugs/old-copy-is-overwritten-under-its-reader.md). An old copy that went to another host than the sender is removed instead, since the sender may never have had those blocks.
The sender has the disk open at that moment, which is as much as the expiry of an old copy asks for. If it is lost in that move, the domain has no copy left.
