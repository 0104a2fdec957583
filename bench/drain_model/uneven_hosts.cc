#include "uneven_hosts.h"

#include <algorithm>
#include <cmath>

namespace gangway::model {
namespace {

constexpr uint32_t kCoresOfSource = 8, kCoresOfDestination = 5;
constexpr double kCostAtSource = 8.5e-9, kCostAtDestination = 19e-9;  // core-seconds a byte
constexpr double kShareOfGuests = 0.09;
constexpr double kSkewOfTheft = 2.4;  // most hosts lose little

constexpr double kBestLink = 650e6;
constexpr double kLinkLostByTheft = 1.75;
constexpr Duration kStall = 300ms, kStallEvery = 2300ms;

constexpr double kLeastIdle = 0.25;      // of its cores, or a host is busy
constexpr double kTheftThatShows = 0.3;  // as a late waking, even with idle cores
constexpr Duration kWaitOfBusyHost = 500us, kWaitByTheft = 12ms;
constexpr Duration kUseAveragedOver = 200ms;

}  // namespace

UnevenHosts::UnevenHosts(int destinations, int sources, Settings settings, std::mt19937_64& random)
    : settings_(settings) {
  const auto add = [&](int count, uint32_t cores, double cost) {
    for (int i = 1; i <= count; ++i) {
      hosts_.push_back({.cores = cores,
                        .core_seconds_a_byte = cost,
                        .stolen = settings.most_stolen * std::pow(1.0 * i / count, kSkewOfTheft),
                        .stalls_from = kStallEvery * static_cast<int>(random() % 100) / 100});
    }
    std::shuffle(hosts_.end() - count, hosts_.end(), random);
  };
  add(destinations, kCoresOfDestination, kCostAtDestination);
  add(sources, kCoresOfSource, kCostAtSource);
}

double UnevenHosts::Host::free_cores() const { return cores * (1 - stolen - kShareOfGuests); }

double UnevenHosts::memory_rate(int host) const {
  return hosts_[host].free_cores() / hosts_[host].core_seconds_a_byte;
}

double UnevenHosts::link(int number, Time now) const {
  const Host& host = hosts_[number];
  const bool stalls = (now.time_since_epoch() + host.stalls_from) % kStallEvery < kStall;
  return kBestLink * std::max(0.05, 1 - kLinkLostByTheft * host.stolen) * (stalls ? 0.35 : 1.1);
}

double UnevenHosts::speed_between(int source, int destination) const {
  return std::pow(1 - hosts_[source].stolen, 2) * (1 - hosts_[destination].stolen);
}

Duration UnevenHosts::core_wait(int number) const {
  const Host& host = hosts_[number];
  const bool has_idle_cores = host.free_cores() * (1 - host.use) >= kLeastIdle * host.cores;
  if (has_idle_cores && host.stolen < kTheftThatShows) return 0s;
  return kWaitOfBusyHost + from_seconds(to_seconds(kWaitByTheft) * host.stolen * host.use);
}

double UnevenHosts::chance_of_late_pause(int source, int destination) const {
  const auto trouble = [&](int host) {
    return std::pow(hosts_[host].stolen, 2) * (0.4 + hosts_[host].use);
  };
  return settings_.late_pauses * (0.2 + 13 * (trouble(source) + trouble(destination)));
}

void UnevenHosts::note_use(int host, double share_of_free_cores, Duration length) {
  double& use = hosts_[host].use;
  use += (share_of_free_cores - use) * to_seconds(length) / to_seconds(kUseAveragedOver);
}

}  // namespace gangway::model
