#include "control/fleet/inactive_domains.h"

#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxInactive = 500;  // they go into a drain's record

std::vector<std::string> inactive_on(const ClusterView& cluster, const std::string& host) {
  const Listing& listing = cluster.inventory.listing(host);
  Names names;
  for (const auto& [uuid, domain] : listing.domains) {
    if (!listing.has_process_of(uuid)) names.insert(domain.name);
  }
  std::vector<std::string> entries;
  for (const std::string& name : names) entries.push_back(fmt::format("{} on {}", name, host));
  return entries;
}

}  // namespace

std::vector<std::string> inactive_domains(const ClusterView& cluster,
                                          const proto::DrainRecord& drain) {
  std::vector<std::string> all;
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (cluster.inventory.listing(host).digest != 0)
      std::ranges::move(inactive_on(cluster, host), std::back_inserter(all));
  }
  return all;
}

void update_inactive_domains(const ClusterView& cluster, const proto::DrainRecord& drain,
                             api::Drain& progress) {
  std::vector<std::string> listed(progress.inactive_domains().begin(),
                                  progress.inactive_domains().end());
  size_t total =
      listed.size() + ledger::count_unlisted(progress, "inactive_domains", listed.size());
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    if (cluster.inventory.listing(host).digest == 0) continue;
    const std::string suffix = " on " + host;
    const std::string key = "inactive_domains" + suffix;
    const size_t had =
        std::erase_if(listed, [&](const auto& each) { return each.ends_with(suffix); });
    total -= had + ledger::count_unlisted(progress, key, had);

    const std::vector<std::string> entries = inactive_on(cluster, host);
    const size_t fit =
        std::min(entries.size(), kMaxInactive - std::min(kMaxInactive, listed.size()));
    listed.insert(listed.end(), entries.begin(), entries.begin() + fit);
    ledger::note_total(progress, key, fit, entries.size());
    total += entries.size();
  }
  progress.mutable_inactive_domains()->Assign(listed.begin(), listed.end());
  ledger::note_total(progress, "inactive_domains", listed.size(), total);
}

}  // namespace gangway::control
