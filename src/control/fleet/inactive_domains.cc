#include "control/fleet/inactive_domains.h"

namespace gangway::control {

constexpr size_t kMaxInactive = 500;  // they go into a drain's record

std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain,
                                          std::vector<std::string> earlier) {
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    const Listing& listing = cluster.inventory.listing(host);
    if (listing.digest == 0) continue;
    std::erase_if(earlier, [&](const std::string& each) { return each.ends_with(" on " + host); });
    Names names;
    for (const auto& [uuid, domain] : listing.domains) {
      if (!listing.has_process_of(uuid)) names.insert(domain.name);
    }
    for (const std::string& name : names) {
      if (earlier.size() < kMaxInactive) earlier.push_back(fmt::format("{} on {}", name, host));
    }
  }
  return earlier;
}

}  // namespace gangway::control
