#include "control/control_host_place.h"

#include <absl/strings/ascii.h>

#include "control/reserves.h"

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
  if (control.address().starts_with("127.")) return false;
  return (!host.boot_id().empty() && control.boot_id() == host.boot_id()) ||
         has_housemate(control, host.name());
}

// "R-01" and "r1" both become "r1".
std::string plain_spelling(std::string_view name) {
  std::string plain;
  for (const char each : name) {
    const bool leads_number = each == '0' && (plain.empty() || !absl::ascii_isdigit(plain.back()));
    if (absl::ascii_isalnum(each) && !leads_number) plain += absl::ascii_tolower(each);
  }
  return plain;
}

// "Rack-01" and "r1" both become "r1.". It is stricter than may_be_one_rack(), since a site may
// well have the racks "1-11" and "11-1", or "a1" and "ab1".
std::string rack_key(std::string_view name) {
  std::string key;
  for (size_t i = 0; i < name.size(); ++i) {
    if (absl::ascii_isalpha(name[i])) key += absl::ascii_tolower(name[i]);
    if (!absl::ascii_isdigit(name[i])) continue;
    if (name[i] != '0' || (!key.empty() && absl::ascii_isdigit(key.back()))) key += name[i];
    if (i + 1 == name.size() || !absl::ascii_isdigit(name[i + 1])) key += '.';
  }
  return key.starts_with("rack") ? key.erase(1, 3) : key;
}

}  // namespace

bool may_be_one_rack(std::string_view one, std::string_view other) {
  const auto split = [](const std::string& name) {
    const size_t number = std::min(name.find_first_of("123456789"), name.size());
    return std::pair(name.substr(0, number), name.substr(number));
  };
  const auto [word, rest] = split(plain_spelling(one));
  const auto [other_word, other_rest] = split(plain_spelling(other));
  if (rest != other_rest) return false;
  return rest.empty() ? word == other_word
                      : word.starts_with(other_word) || other_word.starts_with(word);
}

std::string why_rack_is_split(const Records& records, const proto::DrainRecord& drain) {
  std::map<std::string, std::string> named;
  for (const std::string& place : drain.places()) {
    if (records.racks().contains(place)) named[rack_key(place)] = place;
  }
  for (const auto& [rack, hosts] : records.racks()) {
    const auto same = named.find(rack_key(rack));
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

std::string why_cordon_is_split(const Records& records, const proto::DrainRecord& drain) {
  std::map<std::string, std::string> closed;
  for (const auto& [rack, hosts] : records.racks()) {
    if (records.place(rack).cordoned() && !has(drain.targets(), rack))
      closed[rack_key(rack)] = rack;
  }
  for (const auto& [rack, hosts] : records.racks()) {
    const auto same = closed.find(rack_key(rack));
    const auto is_open = [&](const std::string& host) {
      return !records.cordoned(host) && !records.covers(drain, host);
    };
    if (same == closed.end() || std::ranges::none_of(hosts, is_open)) continue;
    return fmt::format(
        "{0} is cordoned, but guests could enter it as {1}; run `gangway cordon {1}`, or issue "
        "their hosts' certificates with one --rack",
        same->second, rack);
  }
  return "";
}

bool is_known_place(const Records& records, const std::string& rack) {
  const auto is_meant = [&](const auto& each) { return may_be_one_rack(each.first, rack); };
  if (rack.empty()) return false;
  return plain_spelling(rack) == kOutside || records.racks().contains(rack) ||
         std::ranges::any_of(records.racks(), is_meant);
}

bool is_control_host_in(const Records& records, const Names& racks, const Names& hosts,
                        const std::string& name, const std::string& address) {
  // A member may be given by a DNS name, and its control host by an IP address.
  const proto::ControlSettings& control = value_at(records.settings.all(), name).record;
  const auto is_meant = [&](const std::string& rack) {
    return control.rack() == rack ||
           (!control.rack().empty() && records.hosts_in(control.rack()).empty() &&
            may_be_one_rack(rack, control.rack()));
  };
  return std::ranges::any_of(racks, is_meant) ||
         std::ranges::any_of(hosts, [&](const std::string& host) {
           if (records.ledger.hosts.find(host) == nullptr) {  // it has been forgotten
             return host == name ||
                    (!control.address().starts_with("127.") && has_housemate(control, host));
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
