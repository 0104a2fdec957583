#include "control/store_quorum.h"

namespace gangway::control {
namespace {

// A loopback address is no sign of which machine it is.
bool is_same_machine(std::string_view a, std::string_view b) {
  return !a.starts_with("127.") && a.substr(0, a.rfind(':')) == b.substr(0, b.rfind(':'));
}

}  // namespace

Names StoreQuorum::members_on(const Names& hosts) const {
  Names found;
  for (const std::string& host : hosts) {
    const std::string& host_address = records_.ledger.hosts.find(host)->address();
    for (const auto& [member, address] : members_) {
      if (host == member || is_same_machine(address, host_address)) found.insert(member);
    }
  }
  return found;
}

Task<> StoreQuorum::refresh_for(proto::DrainRecord drain, Time since) {
  if (asked_ >= since || members_on(records_.hosts_in(drain)).empty()) co_return;
  const Time asked = now();
  const auto health = co_await records_.ledger.etcd.health();
  if (asked_ > asked) co_return;
  asked_ = asked;
  down_.clear();
  for (const auto& member : health) {
    if (!member.voting) down_.insert(member.name);
  }
}

std::string StoreQuorum::why_needed(const proto::DrainRecord& drain) const {
  const Names own = members_on(records_.hosts_in(drain));
  if (own.empty()) return "";
  if (!asked_) return "the store's members have not been asked yet whether they vote";
  Names leaving;
  for (const auto& [host, stored] : records_.ledger.hosts.all()) {
    if (records_.drain_of(host) || records_.may_be_switched_off(host)) leaving.insert(host);
  }
  const Names drained = members_on(leaving);

  std::string others;
  size_t lost = own.size();
  for (const auto& [member, address] : members_) {
    if (own.contains(member) || !(down_.contains(member) || drained.contains(member))) continue;
    ++lost;
    others += fmt::format("{} {} is {}", others.empty() ? " while" : " and", member,
                          down_.contains(member) ? "down" : "drained and not yet uncordoned");
  }
  if (2 * lost < members_.size()) return "";
  return fmt::format("the store has no majority without {}{}", listed(own), others);
}

}  // namespace gangway::control
