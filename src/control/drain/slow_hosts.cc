#include "control/drain/slow_hosts.h"

namespace gangway::control {
namespace {

constexpr int kMaxReported = 256;  // the summary must fit in one record of the store

}  // namespace

void SlowHosts::follow(const ClusterView& cluster, const std::string& rack) {
  for (const std::string& name : cluster.records.hosts_in(rack)) {
    if (cluster.racks.is_slow(name)) {
      hosts_[name].cause = cluster.racks.slow_resource(name);
      hosts_[name].is_slow = true;
    } else if (const auto host = hosts_.find(name); host != hosts_.end() && host->second.is_slow) {
      host->second = {.cause = host->second.cause, .is_slow = false};
    }
  }
}

// Only the guests that leave a slow host count. Those that are bound for one can go to another.
void SlowHosts::observe(const Guests& guests, double cap_bytes_per_second, Time now) {
  for (auto& [name, host] : hosts_) {
    if (!host.is_slow) continue;
    double bytes = 0;
    bool is_at_work = false;
    for (const auto& [guest, entry] : guests) {
      if (entry.source != name || entry.stage == Stage::kGone || !entry.refusal().empty()) continue;
      bytes += entry.bytes_left();
      is_at_work |= entry.stage == Stage::kMoving;
    }
    if (!is_at_work) host.forecast.rebase();
    host.forecast.observe(bytes / cap_bytes_per_second, now);
    host.seconds_left = bytes > 0 ? host.forecast.seconds_left() : 0;
  }
}

double SlowHosts::seconds_left() const {
  double longest = 0;
  for (const auto& [name, host] : hosts_) longest = std::max(longest, host.seconds_left);
  return longest;
}

void SlowHosts::add_to(api::Drain& progress) const {
  for (const auto& [name, host] : hosts_) {
    if (progress.slow_hosts_size() == kMaxReported) return;
    api::SlowHost& entry = *progress.add_slow_hosts();
    entry.set_name(name);
    entry.set_slow(host.cause);
    entry.set_recovered(!host.is_slow);
  }
}

}  // namespace gangway::control
