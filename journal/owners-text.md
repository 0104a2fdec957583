# No query sees a domain's metadata

**The problem.** Whoever may run `virsh metadata` can put any XML into a domain. Gangway parses a domain in over 60 places, and each had to remember to avoid that part.
Several did not: metadata [chose a file for root to copy](bugs/metadata-makes-root-copy-any-file.md), and [kept neighbours from moving](bugs/metadata-bars-a-host-to-a-neighbour.md).

**The decision.** `parse_xml()` replaces `<metadata>`, `<title>` and `<description>` with one processing instruction each, which holds their XML as a string. XPath finds no element, attribute or text in those.
`print_xml()` puts them back. The class `Metadata` gives a separate copy to the few readers of labels. So a new check is safe without knowing of this, and a new change of the XML loses nothing.

| option | why not |
|---|---|
| Anchor each query that begins with `//` | That was the rule, and three files had broken it. One of them was new |
| A second type of tree without those parts, which cannot be printed | pugixml's nodes are passed to most functions of `src/libvirt`, and a node cannot carry that type. Code that both checks and changes a domain would need two trees, and must keep them alike |
| Remove the parts as they are parsed, and add them at the last moment | Each of the places that print a domain could forget that, and the guest would lose its labels |

**What is still searched as text.** `status.cc` reads the tags before `<domain`, and the coordinator and libvirt's hook take the first `<name>` and `<uuid>`. libvirt writes all of those before any text of an owner's, and escapes the name.
The hook also knows a placeholder by its title. An owner who copies that title keeps only their own domain from starting.

**The cost.** A domain with metadata is printed once more as it is parsed, and its metadata is parsed again for its labels. We have not measured that.
