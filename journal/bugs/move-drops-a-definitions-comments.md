# A move drops the comments in a domain's metadata
Cause: arrival. State: fixed.

**Found by.** An independent review of the core.
**How it showed.** `<!-- do not resize --><x:separator> </x:separator>` in `<metadata>` arrived as `<x:separator/>`. `virsh migrate` keeps both.
**What caused it.** A destination defines the XML as it has parsed and checked it, and its parser dropped comments, and text of white space alone.
**The fix.** They are kept in `metadata`, `title` and `description`, which no check reads as text. A carriage return is written as an entity.
**Its cost.** XML with one of those elements is parsed twice.
**The test.** `Description.KeepsTheOwnersTextAndNoOtherComment`
