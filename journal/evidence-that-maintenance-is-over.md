# Evidence that maintenance is over

Gangway took a missing sign for proof: a closed pipe, a repeat without `--reboots`, a cancellation, an old drain. Independent reviews killed a guest or got a false "safe" with these.

There is now one rule. A rack is held from the moment at which its command is allowed, until the kernel has reported the end of all its processes, and every boot that must end has ended.
The roll stores those boots. Only the administrator's explicit word replaces that evidence.

| option | why not, or what it costs |
|---|---|
| An inherited pipe | This existed. ssh and Python's `subprocess` close it |
| A process group or a session | `setsid` and daemons leave them |
| A cgroup | The client runs on a laptop, without root |
| **A subreaper for each command** | Chosen. A harmless daemon is awaited too: Ansible's ssh masters for 60 s, and one that never ends until `--host-timeout`. A killed shell now has the status 128 plus its signal |
| Await new boots by default | It alone would cover a reboot that another service has queued. But each roll that reboots nothing, which the released manual allows, would stop at each rack after 30 minutes |
| Wait some fixed time for a reboot | A guess again |

With `--reboots`, a rack's control hosts must now reboot too, and a failed command holds its rack. `--no-reboot` is the way out of both.

`host forget` cannot ask a silent host, and a host that has left the cluster may well stay on. So that case takes the administrator's word, `--has-left`. Scripts that remove such hosts need that option.

## Each rule once

Each of these rules first had two copies that differed, and an independent review killed a guest with one of them.

| rule | where it is now | what that costs |
|---|---|---|
| Which reboots are due | `note_shutdowns()`, at a command's end, after `--ran` or `--rerun`, and in the wait for the hosts | A shutdown that is seen and then called off needs `--no-reboot` |
| Which control host is in a rack | `is_control_host_in()` | A control host on a host's machine is awaited under its own name, which `--no-reboot` needs too |
| What a guest's home is | `cordon_ended()` | The store has no history of cordons, so this is an upper bound. A later cordon or cap of the old home makes it count as home again |
| What a silent host may run | No old drain counts, for `host forget` or for `may_hide_domains()` | Under a new coordinator, a drained host that is off closes its rack to `--separate-racks` groups, raises `GangwayHostUnreachable`, and is a problem for `doctor`, until `confirm-off` |

## What remains

- **A reboot that waits in another service, without `--reboots`.** To the client and to every host, such a command looks just like `true`.
- **A shutdown that the roll has not seen, without `--reboots`.** A silent host holds its rack only once it has answered. A control host that has no guests is never asked.
- **A command that is stopped, and goes on later.** Gangway gives its rack no guest, however long that takes. A domain that somebody starts there with `virsh` is not protected, as in any slow command.
  Killing the command when a domain appears would break each patch whose reboot starts a domain with autostart. `tests/defects/safe/stopped_command_goes_on_with_a_stale_safe.py` shows it.
- **A control host's `rack` that resembles no rack.** The manual allows any name for a rack without hosts for guests. If each such name counted as any rack, a site with its control hosts in a management rack could drain no rack.
- **A finished drain's list of inactive domains changes.** It is part of the answer "safe", which is asked afresh. A frozen list omitted a later definition: `tests/defects/answers/later_answer_omits_a_new_definition.py`.
  `finished_drains_inactive_domains_change.py`, beside it, demands the opposite of the same field. Only a second field could serve both needs.
- **A replica that was ordered just before a cordon still arrives.** No drain calls its host safe meanwhile. The ledger lists such an order just like a holder whose disk has failed,
  and such a host is likely to be cordoned. To withdraw the order would forget a replica before enough others are whole. `tests/defects/safe/replica_enters_a_rack_after_its_cordon.py` shows it.
