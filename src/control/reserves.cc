#include "control/reserves.h"

#include "control/settings.h"
#include "ledger/rules/reserve.h"

namespace gangway::control {
namespace {

// A control host's traffic is charged up to this part of a second after it has crossed.
constexpr double kControlHostLag = 0.05;
// What one move puts on the uplink of a control host that has the coordinator and the store's
// leader.
constexpr double kStoreBytesOfMove = 100e3;  // measured: 48 kB, with three members
constexpr uint64_t kMegabit = 1'000'000;

}  // namespace

bool is_same_machine(std::string_view a, std::string_view b) {
  return !a.empty() && !a.starts_with("127.") &&
         a.substr(0, a.rfind(':')) == b.substr(0, b.rfind(':'));
}

std::string rack_of_control_host(const Records& records, const std::string& name) {
  const proto::ControlSettings& control = value_at(records.settings.all(), name).record;
  if (!records.hosts_in(control.rack()).empty()) return control.rack();
  for (const auto& [host, stored] : records.ledger.hosts.all()) {
    if (host == name || is_same_machine(control.address(), stored.record.address()))
      return stored.record.rack();
  }
  return "";
}

Reserves::Reserves(const Records& records) : records_(records) {
  for (const auto& [name, stored] : records.settings.all())
    ++control_hosts_[rack_of_control_host(records, name)];
}

uint64_t Reserves::of(const std::string& rack, uint64_t cap) const {
  const uint64_t control_hosts = value_at(control_hosts_, rack);
  // However many they are, they cannot put more than the cap on the uplink while a charge lags.
  const uint64_t lag = control_hosts == 0 ? 0 : kControlHostLag * cap / 8;
  return ledger::reserve_for(records_.hosts_in(rack).size()) +
         std::max(control_hosts * kLeastForControlHost, lag);
}

// The control hosts' traffic is charged too, so there must be as much again to charge it to.
uint64_t Reserves::lowest_cap(const std::string& rack) const {
  const uint64_t bytes =
      of(rack, 0) + ledger::kLeastGranted + value_at(control_hosts_, rack) * kLeastForControlHost;
  return std::max(kMinCap, (8 * bytes + kMegabit - 1) / kMegabit * kMegabit);
}

void Reserves::check(const std::string& rack, uint64_t cap) const {
  if (cap >= lowest_cap(rack)) return;
  throw Error(Error::kInvalid,
              "a cap of {} is too low to be kept in {}, which has {} hosts{}: the least is {}",
              format_bit_rate(cap), rack, records_.hosts_in(rack).size(),
              control_hosts_.contains(rack) ? " and a control host" : "",
              format_bit_rate(lowest_cap(rack)));
}

void Reserves::check(const proto::DrainRecord& drain) const {
  Names racks(drain.to().begin(), drain.to().end());
  for (const std::string& host : records_.hosts_in(drain)) racks.insert(records_.rack_of(host));
  for (const auto& [rack, hosts] : records_.racks()) {
    if (drain.to().empty() && !records_.place(rack).cordoned()) racks.insert(rack);
  }
  if (racks.empty()) return;
  check(*std::ranges::max_element(racks, {}, [&](const auto& rack) { return lowest_cap(rack); }),
        drain.cap_bits_per_second());
  for (const std::string& rack : racks) {
    const uint64_t own = records_.place(rack).cap_bits_per_second();
    if (own == 0 || own >= lowest_cap(rack)) continue;
    throw Error(Error::kInvalid,
                "{0} has outgrown its own cap of {1}: the least is {2}; see `gangway rack set-cap`",
                rack, format_bit_rate(own), format_bit_rate(lowest_cap(rack)));
  }
}

// Half of what can be granted, so that pages and the hosts' other calls have room too.
double Reserves::moves_a_second(const std::string& rack, uint64_t cap) const {
  const uint64_t control_hosts = value_at(control_hosts_, rack);
  if (control_hosts == 0) return std::numeric_limits<double>::infinity();
  return std::max(1.0, (cap / 8.0 - of(rack, cap)) / 2 / kStoreBytesOfMove / control_hosts);
}

}  // namespace gangway::control
