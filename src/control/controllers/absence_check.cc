#include "control/controllers/absence_check.h"

namespace gangway::control {
namespace {

constexpr Duration kProbeInterval = 1s;

}  // namespace

bool AbsenceCheck::confirms(const std::string& host) {
  const proto::HostRecord* record = cluster_.ledger.hosts.find(host);
  if (record == nullptr) return true;
  Probe& probe = probes_[host];
  if (!probe.running && now() >= probe.last_start + kProbeInterval) {
    probe.running = true;
    probe.last_start = now();
    cluster_.term.start("dialling " + host, [this, to = *record] { return try_to_reach(to); });
  }
  return probe.silent_at && *probe.silent_at >= cluster_.racks.health(host).since;
}

Task<> AbsenceCheck::try_to_reach(proto::HostRecord host) {
  const auto dial = [&]() -> Task<> {
    (co_await cluster_.network.dial(host.name(), host.address()))->close("it has answered");
  };
  const bool silent = (co_await try_await(dial())).has_value();
  Probe& probe = probes_[host.name()];
  probe.running = false;
  probe.silent_at = silent ? std::optional(probe.last_start) : std::nullopt;
}

}  // namespace gangway::control
