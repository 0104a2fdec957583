# An independent reading of the source

A reader who had never seen Gangway guessed from the names in `src/`, followed a page and a commit, and made one change.

**Names.** Every top folder was guessed rightly. These files were not, and none has been renamed.

| file | the guess | a name that would have told |
|---|---|---|
| `base/ipsec` | sets up IPsec | `crypto_library` |
| `agent/gauges` | metrics | `speed_probes` |
| `agent/domains/notes`, `rules` | none | `guarded_domains`, `reconcile_rules` |
| `cli/definitions` | the table of commands | `vm_file` |
| `control/records` | the records' formats | `ledger_indexes` |
| `control/standby` | a control host that is not elected | `cut_off_check` |
| `dedup/arrivals_log`, `core_transfer_log`, `sent_log` | could not tell them apart | `audit_log`, `crossings`, `sent_crossings` |
| `guest/process/evidence`, `injection` | proof of death; injected faults | `untracked_writes`, `remote_userfaultfd` |
| `guest/libvirt/hold` | none | `pause_note` |
| `ledger/server/lineage`, `disputes`; `client/mark_file` | none | `store_eras`, `store_disputes`, `store_mark` |
| `rack/host_marks`, `relay` | none | `slow_host_flags`, since a mark is something else in the glossary; `ask_hosts` |
| `vault/unwritten` | none | `unsynced_frames` |

**A page** goes through `move/precopy`, `transfer/page_sender`, `move/destination_move`, `transfer/page_receiver` and `offer_resolver`.
The pull goes back through `page_sender`, `page_codec`, `move/guest_pages` and `guest/process/process_memory`. The reply goes through
`page_codec`, `page_placer`, `replication/writer` and `vault/log`. The reader was stopped three times:

- A search for the route of `Offer` finds nothing, since its type is deduced from `DestinationMove::accept`.
- `PageSource` did not say who implements it, and nothing named the file that reads the guest's memory.
- "Appends it to the vault" led to `vault/`, but the append is in `replication/`.

**A commit** goes through `agent/moves`, `move/destination_move` and `source_move`, `ledger/rules/handover`, `ledger/server/service` and
`guest_calls`, `ledger/rules/guests` and `uncommitted`, and `ledger/server/optimistic_update` and `lineage`. The drawing in `agent/moves.h`
was the best guide, and no step pointed to it. The steps also left out `ledger/server/`. And `rules/handover` is the hosts' side: the
ledger's `hand_over()` is in `rules/guests`.

**The change.** `gangway uncordon RACK` now names the hosts that stay cordoned. The list comes in the reply, because a second request
could fail after the change had been made. One search found the code. Only a search showed that `docs/openapi.json` is generated.

[architecture.md](../docs/architecture.md) and two headers now name those missing links. CONTRIBUTING.md now says how to run one
end-to-end test, and that a change for operators belongs in CHANGELOG.md.

Four files were then renamed: `base/ipsec` to `crypto_library`, `cli/definitions` to `vm_file`, `guest/process/injection` to `remote_userfaultfd`, and `rack/host_marks` to `host_flags`.
`control/standby` has joined `coordinator.cc`. The other names in the table remain, since their classes and the documents use them too.
