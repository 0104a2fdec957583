#pragma once

#include "guest/domain_host.h"

namespace gangway::libvirt {

// The DomainHost of a real libvirtd. It does not block.
std::unique_ptr<guest::DomainHost> open_host(const guest::Settings& settings);

}  // namespace gangway::libvirt
