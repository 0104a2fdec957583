# A hostile host crashes another's libvirtd with a volume that has no name
Cause: hostile. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** A disk of the type `volume` with an empty `<source/>` passed the check of XML. libvirtd 9.0 crashed as it started that domain, in a move or a restart.
**What caused it.** The check took that type for harmless, and found no path to object to.
**The fix.** Such a source must name its pool and its volume.
**The test.** `Access.RefusesWhatReachesTheHost`
