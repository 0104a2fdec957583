# Packages, upgrades and two late changes, before release 0.3.0

These were run and read by somebody who wrote none of them.

| check | commit | result |
|---|---|---|
| `tests/package/check DEB bookworm role`, with the lines that revoke a host and admit it again | `e53db80c` | passed, in 7 minutes on three cores |
| the same, with `guide` | `e53db80c` | passed |
| `upgrade_live.py` from the programs of `67402373` and `b2a3326a`, and `upgrade_orders.py` from the latter | `aea7ebcd` | 9 of 9 passed. The two older releases were not run |

An earlier run of the role had failed, when `sudo` did not answer in 12 s on all three hosts. Two lab tests on other cores stood still for 35 s at that moment.
So a probe slept and synced a file twice a second beside both checks here. It was never 2 s late, so the check does not stall a machine by itself. The cause was not found. A build was writing 437 files from its cache at about that time.

| change | verdict |
|---|---|
| `ADomainIsNotRefusedForWantOfReplicas` names no destination | As strict. It expects the same whole text from the same branch, and a new test covers a cordoned `--to` |
| The relay closes a connection that [carries only copies](bugs/returned-member-is-sent-copies.md) | No objection, by reading. The count is for a peer and not for a connection, so it may close the wrong one of two busy connections. That costs a new dial and three more windows |
