// What this host's manager has prepared for one arriving domain, or its move has brought, as
// entries like those of guests.allow.
#pragma once

#include <map>
#include <mutex>

#include "guest/domain_host.h"
#include "libvirt/checks/access.h"

namespace gangway::libvirt {

// Any thread may call.
class Preparations {
 public:
  // It counts while the result lives, beside that domain's others.
  std::shared_ptr<void> add(const std::string& uuid, const guest::DomainHost::Prepared& prepared);
  guest::Settings added_to(guest::Settings settings, const std::string& uuid);

 private:
  std::mutex mutex_;
  std::multimap<std::string, std::weak_ptr<std::vector<std::string>>> entries_;  // by UUID
};

// A copy of the domain for accesses_of(), in which the interfaces of its prepared taps are
// harmless. Throws Error::kCorrupt if it was prepared for, and names any other tap: the switch
// would join that to another instance's network.
pugi::xml_document with_own_taps(pugi::xml_node domain, const Allowed& allowed);

}  // namespace gangway::libvirt
