# Who may lift a cordon

An administrator cuts the power on "safe to switch off". A cordon was one flag, so a roll, a return or a colleague could lift it a second later.
Independent reviews showed four such orders, with no fault.

| option | why not, or what it costs |
|---|---|
| Refuse a request that is older than the last change | This existed. It lives in one coordinator's memory, and does nothing against a roll that is on time |
| Refuse a drain while a roll has that rack | Urgent work would have to cancel the roll. Two administrators would still share one flag |
| One holder for each drain | `uncordon` would need a drain's id, and a repeated drain would add a holder |
| **One holder for each name on a certificate, and one for rolls** | Chosen. A site that drains and uncordons under different names needs `--force`. People who share a certificate are one holder |

A place also counts how often it was taken. A request notes that number when it arrives, and lifts nothing once it has changed.
A holder's repeated `cordon` is counted only while such a request is under way, and otherwise writes nothing. No request outlasts its coordinator's term.
A roll's command is not a holder, since nobody may override it: it holds its rack through the roll's own record, until its end is reported or `rolls cancel --ended` says so.
A cordon that was stored without holders belongs to every administrator, and to the open roll that made it.

Routes are not copied into the cordon. They are read from the moves, and a drain is kept while its cordon or its roll lasts.
That needs no migration and no second copy, but a rack that stays cordoned keeps its moves in the store.

Each "safe" costs one more question to the drained hosts, for their QEMU processes. A drain whose shutdowns would be in vain tries for 10 s before it ends.
