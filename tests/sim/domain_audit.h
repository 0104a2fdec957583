// The promises about domains that are not checked where one starts (fakes/libvirt.cc).
#pragma once

#include "sim/world.h"

namespace gangway::sim {

// From now on checks that each domain has a definition, and can run or be started in one place at
// most; and that the store has a domain only while it moves, and commits only what is synced.
void audit_the_domains();

// Why the domains are not yet as they must become once faults stop; empty if they are.
std::string unfinished_domain_business();

std::optional<proto::GuestRecord> record_of_domain(const std::string& uuid);

}  // namespace gangway::sim
