# `vm settle` is decided by one function

**The problem.** Sixty bugs were in `vm settle`. Its `Settlement` had 15 methods, which read the store, asked hosts, and set flags that later methods read.
Their order mattered, and only a comment said so. Each case could be tested only in a lab, in about 20 s, so most combinations never were.

## The options

| option | verdict |
|---|---|
| Let `--on` name only an end of the move, or a host that runs the domain | It would delete about 130 lines. But the manual promises a third host, and the other way, `vm definition` and `virsh define`, loses the autostart and checkpoints, and compares no storage. Not done |
| Gather every fact first, the hosts' trials too | What a host must try depends on the decision, and a comparison of base images reads whole files. A refusal would wait for that |
| **Decide first, and let the award list what the hosts must try** | Chosen. A host can only veto an award, and never change it |

## The design

`gather_facts()` reduces the records and one survey to small values. `decide()` returns an `Award`, `AlreadySettled`, or one of 21 causes of `Refusal`. `error_of()` makes the text.
The decision is made again after the hosts' trials, with no wait before the transaction, since a cordon may have come meanwhile. `--all` takes the same path.

The coordinator's own refusals now all come before a host's. Before, the refusal of a cordoned host and of a paused copy in doubt came after them. No refusal changes anything, so only the text can differ.

**Local disks** add the question of which host has the current copy. A TPM's state already asks it: the fact goes into `SettleFacts::Move`, and `current_files_after()` judges it.

## The test

`settle_decision_test.cc` tries every state of three hosts and of one move, with each option by itself, and every pair of moves without options. That takes about 3 s.
It does not try options together, except with `--resume` and `--discard`: the whole product has some hundred million inputs.
It checks the manual's promises, which are written there without the code's helpers.

It passed at once, which proves little, so eight faults were planted in `decide()`. It caught seven. The eighth let a repeat ignore an unreadable move file, and no input gave the keeper one. With that input it catches all eight.

**It is no shorter.** The study hoped for 500 fewer lines, by narrowing the command. The named facts and refusals add about 350.
