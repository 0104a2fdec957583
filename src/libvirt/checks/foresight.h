// Needs that foretell what a destination would find only in a move, so that a plan and the dry run
// know it too. A move still checks all of it for itself.
//
//   alone MARK USE       no other domain of the host stands in the way of that use (neighbours.h)
//   alone MARK *         the same for every file that it writes. The coordinator spells that out
//   medium PATH          a file of the distribution's firmware may be its disk or its kernel
//   content SAMPLE PATH  a file that it only reads has the same size, and the same sample
//   optional SAMPLE PATH likewise, if the host has such a file. A block device has no sample
//   welcome MARK         its QEMU has not just refused the domain (refusals.h)
//
// A drain also has all of such a file read (control/plan/copy_comparison.h). It asks with the
// words of the need `content`, and the answer is "=DIGEST", "?PERCENT" while it is being read, or
// "!" if it cannot be read:
//
//   duplicate SAMPLE PATH  for a destination. No answer if it has no copy, or the sample has told
//   original SAMPLE PATH   for the host that has published that need
//
// In these three, PATH may be POOL/VOLUME, since each host's pool may be at another path.
//
// The calls block, and are for the work of a Connection's call.
#pragma once

#include "libvirt/checks/neighbours.h"
#include "proto/ledger.pb.h"

namespace gangway::libvirt {

std::string sample_of(const Path& path);  // empty if the file cannot be read

// Adds them for the XML that a move would offer, and for the definition that would follow it. It
// leaves out those that the domain's record has no room for. `copies` are NextBoot's.
void add_foresight(virConnectPtr connection, pugi::xml_node live, pugi::xml_node offered,
                   pugi::xml_node definition, const std::set<Path>& copies,
                   proto::LibvirtDomain& domain);

// As Needs::why_unmet(). Nothing for a need of another kind.
std::optional<std::string> foresee(virConnectPtr connection, const std::string& need,
                                   Neighbours& neighbours, const Allowed& allowed);

}  // namespace gangway::libvirt
