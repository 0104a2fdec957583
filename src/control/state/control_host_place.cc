#include "control/state/control_host_place.h"

#include "control/state/reserves.h"
#include "ledger/rules/rack_identity.h"
#include "net/address.h"

namespace gangway::control {
namespace {

// A DNS name and an IP address cannot be told apart here, so they may be of one machine.
bool cannot_be_compared(std::string_view a, std::string_view b) {
  const auto is_numeric = [](std::string_view address) {
    return address.starts_with('[') || address.find_first_not_of("0123456789.:") == address.npos;
  };
  return !a.empty() && !b.empty() && is_numeric(a) != is_numeric(b);
}

bool has_housemate(const proto::ControlSettings& control, const std::string& host) {
  return std::ranges::any_of(control.housemates(),
                             [&](const auto& mate) { return mate.host() == host; });
}

// One machine may have several addresses, but has one kernel. As in is_same_machine(), a trial on
// loopback addresses is taken for several machines.
bool shares_a_kernel(const proto::ControlSettings& control, const proto::HostRecord& host) {
  if (net::is_loopback(control.address())) return false;
  return (!host.boot_id().empty() && control.boot_id() == host.boot_id()) ||
         has_housemate(control, host.name());
}

}  // namespace

std::string why_rack_is_split(const Records& records, const proto::DrainRecord& drain) {
  std::map<std::string, std::string> named;
  for (const std::string& place : drain.places()) {
    if (records.racks().contains(place)) named[ledger::rack_identity(place)] = place;
  }
  for (const auto& [rack, hosts] : records.racks()) {
    const auto same = named.find(ledger::rack_identity(rack));
    if (same == named.end()) continue;
    for (const std::string& host : hosts) {
      if (records.covers(drain, host)) continue;
      return fmt::format(
          "{0} is in {1}, which is another spelling of {2}; issue their hosts' certificates with "
          "one --rack, or run `gangway drain {2} {1}`",
          host, rack, same->second);
    }
  }
  return "";
}

bool is_known_place(const Records& records, const std::string& rack) {
  const auto is_meant = [&](const auto& each) { return ledger::is_one_rack(each.first, rack); };
  if (rack.empty()) return false;
  return ledger::is_one_rack(rack, kOutside) || records.racks().contains(rack) ||
         std::ranges::any_of(records.racks(), is_meant);
}

bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address) {
  // A member may be given by a DNS name, and its control host by an IP address.
  const proto::ControlSettings& control = value_at(records.settings.readable(), name).record;
  const auto is_meant = [&](const std::string& rack) {
    return !control.rack().empty() && ledger::is_one_rack(rack, control.rack());
  };
  return std::ranges::any_of(racks, is_meant) ||
         std::ranges::any_of(hosts, [&](const std::string& host) {
           if (records.ledger.hosts.find(host) == nullptr) {  // it has been forgotten
             return host == name ||
                    (!net::is_loopback(control.address()) && has_housemate(control, host));
           }
           const proto::HostRecord& record = *records.ledger.hosts.find(host);
           const std::string& own = record.address();
           // Containers on one kernel are taken for several machines if they name different racks.
           const bool is_on_its_kernel =
               shares_a_kernel(control, record) &&
               (is_meant(record.rack()) || !is_known_place(records, control.rack()));
           return host == name || is_on_its_kernel || is_same_machine(address, own) ||
                  is_same_machine(control.address(), own) ||
                  (cannot_be_compared(control.address(), own) && is_meant(record.rack()));
         });
}

}  // namespace gangway::control
