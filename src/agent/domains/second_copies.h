// Finds the domains that this host would autostart although another host runs them. Loop only.
#pragma once

#include "agent/domains/libvirt.h"
#include "agent/domains/notices.h"

namespace gangway::agent {

struct SecondCopy {
  std::string guest;
  std::string uuid;
  std::string reason;  // completes "it has autostart here, but ..."
  std::string remedy;
};

// It asks the coordinator, unless no domain with autostart is shut off here. Throws if it cannot
// tell.
Task<std::vector<SecondCopy>> find_second_copies(Libvirt& libvirt, ledger::Client& ledger);

// Lets libvirt autostart all other domains, if this host has just booted. It returns once they are
// no longer held.
Task<> check_autostarts(Libvirt& libvirt, ledger::Client& ledger, DomainNotices& notices);

}  // namespace gangway::agent
