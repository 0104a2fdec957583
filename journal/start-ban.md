# No domain starts under a roll's command

**The problem.** A roll tells its command, once, that a rack is safe. The command may act much later: it may be stopped and continued, wait for a lock, or queue a reboot. A domain that somebody started meanwhile
[went down with the rack](bugs/stopped-command-goes-on-with-a-stale-safe.md).

**The decision.** Keep "safe" true instead of taking it back. Before the last check of a rack, each of its libvirt hosts writes a file under `/run`, for which Gangway's hook refuses every start.
A start that came first is seen by that check. The file goes when the command has ended and that host has no reboot due, or with the boot.

The coordinator's message says only "ask the ledger". So a late, repeated or forged message cannot set or lift a ban, and a new coordinator has nothing to remember. A host that has a ban also asks every 2 s, which covers a message that it has missed.

| option | why not |
|---|---|
| The client watches "safe", and kills or stops the command | It learns of a start a second late. It is stopped along with the command by Ctrl-Z. And a patch that is killed half way can be worse than the reboot |
| The client checks again when the command is continued | It hears of `SIGCONT` only after the command runs again, and a command can be slow without any signal |
| Refuse starts under every cordon | A cordon only keeps Gangway's moves out. Administrators start test domains on cordoned hosts, and so does `--check` |
| A ban that the client renews | It would lapse just when the client is stopped |

**The cost.** One more question to the rack before each command, and one after it. While no control host answers, a ban stays; root can remove `/run/libvirt/gangway.no-starts`.

**Not covered.** A host whose libvirt Gangway does not manage has no hook. And a host that has rebooted has no ban, even if the command still runs.
