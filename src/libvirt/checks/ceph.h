// Finds out whether this host could open a pool of Ceph, before a QEMU waits for minutes in vain.
//
//   ceph MONITOR,... USER SECRET POOL    a MONITOR is HOST:PORT. The next two are "-" without cephx
#pragma once

#include "libvirt/checks/access.h"

namespace gangway::libvirt {

std::set<std::string> ceph_needs_of(pugi::xml_node domain);

// It remembers which monitors were silent, so it should not live long.
class CephProbe {
 public:
  // As Needs::why_unmet(), for the words after "ceph". It blocks for up to 4 s. What it cannot try
  // passes: a private secret, or anything on a host without qemu-img.
  std::string why_unmet(virConnectPtr connection, std::istream& words, const Allowed& allowed);

 private:
  std::set<std::string> silent_;
};

}  // namespace gangway::libvirt
