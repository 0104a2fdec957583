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

## What remains

- **A reboot that waits in another service, without `--reboots`.** To the client and to every host, such a command looks just like `true`.
- **A command that is stopped, and goes on later.** Gangway gives its rack no guest, however long that takes. A domain that somebody starts there with `virsh` is not protected, as in any slow command.
  Killing the command when a domain appears would break each patch whose reboot starts a domain with autostart.
- **A control host's `rack` that resembles no rack.** The manual allows any name for a rack without hosts for guests. If each such name counted as any rack, a site with its control hosts in a management rack could drain no rack.
- **A finished drain's list of inactive domains changes.** It is part of the answer "safe", which is asked afresh. A frozen list omitted a later definition: `tests/defects/answers/later_answer_omits_a_new_definition.py`.
- **A replica that was ordered just before a cordon still arrives.** No drain calls its host safe meanwhile. The ledger lists such an order just like a holder whose disk has failed,
  and such a host is likely to be cordoned. To withdraw the order would forget a replica before enough others are whole.
