# The layers of `src/control/`

**The problem.** Among the nine folders of `control/`, 15 pairs included each other. Whether a rack is safe was decided in four of them.
A newcomer could not tell from a file's place what it may use, and a change to the reconciler's header rebuilt the planner.

**The result.** Sixteen folders, each of which includes only those before it. `tools/check-layers` has the list, and enforces it.

## How the order was found

We gave each header and its source a layer, and listed the includes that pointed upwards. Only 11 did, and each was one function, constant or class in the wrong file.
So the circles were between folders, and hardly between files.

| what pointed upwards | where it went |
|---|---|
| `kStalled`, in the report | `state/stall_clock.h` |
| `load_of()`, in the outlook of a running drain | `plan/path_load.h` |
| `may_be_shut_down()` | `recover/guest_state.h` |
| `fit_on_route()` | the planner, its only user |
| `Nova` owned the class that asks its scheduler about a plan | `Nova` keeps only the answers; `plan/nova_scheduler.h` asks |
| the removal of stray test domains, and `call_host()` | `fleet/` |
| `visitors_of()` | `places/rack_steps.h` |
| `store accept` cancels rolls, and rolls call the drains' handlers | `restore/`, above both |

## What differs from the first sketch

- **The handlers are below `roll/` and `doctor/`**, since a roll and a trial start drains as an administrator does. The other order needs a second layer of handlers.
- **`places/` is above `recover/`**, since a request to move a guest asks for its state.
- **The dry run is in `drain/`**, since it foretells the moves of definitions and the shutdowns too.

**A wrong guess.** `guest_state.h` seemed to include the reconciler for nothing. Its source used that to reach the troubles of domains. A list of includes does not show what comes through them.

## Not done

`ClusterView` still has public, mutable members, and `control/` is no shorter. `plan_drain()` still repeats the checks of `start_drain_for()`.
Three places still branch on the text of one of Gangway's own errors: `agent/full_packets.cc`, `coordinator/coordinator.cc` and `drain/definitions.cc`.
