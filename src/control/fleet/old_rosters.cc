#include "control/fleet/old_rosters.h"

#include "control/fleet/roster.h"

namespace gangway::control {
namespace {

// The name is DRAIN.HOST.
std::string drain_of(const std::string& name) { return name.substr(0, name.find('.')); }
std::string host_of(const std::string& name) { return name.substr(name.find('.') + 1); }

void add_later(const proto::Roster& later, etcd::Revision revision, proto::Roster& to) {
  for (const roster::Domain& domain : later.lost()) roster::add_loss(to, domain, revision);
  if (to.boot_id() != later.boot_id()) {
    for (const roster::Domain& domain : to.active()) roster::add_loss(to, domain, revision);
    to.clear_active();
    to.set_boot_id(later.boot_id());
  }
  for (const roster::Domain& domain : later.active()) {
    roster::erase(*to.mutable_active(), domain.uuid());
    *to.add_active() = domain;
  }
}

}  // namespace

bool is_old_roster(const Records& records, const std::string& name) {
  const proto::Roster* roster = records.rosters.find(name);
  return roster != nullptr && roster->as_of() == 0 && name.find('.') != std::string::npos &&
         records.ledger.hosts.find(name) == nullptr;
}

std::map<std::string, proto::Roster> read_old_rosters(const Records& records) {
  std::multimap<etcd::Revision, std::string> by_age;
  for (const auto& [name, stored] : records.rosters.readable()) {
    if (is_old_roster(records, name)) by_age.emplace(stored.revision, name);
  }
  std::map<std::string, proto::Roster> rosters;
  for (const auto& [revision, name] : by_age) {
    const etcd::Revision start =
        value_at(records.ledger.drains.readable(), drain_of(name)).record.started_after();
    const auto [each, is_first] = rosters.try_emplace(host_of(name));
    each->second.set_as_of(is_first ? start : std::min(start, each->second.as_of()));
    add_later(*records.rosters.find(name), revision, each->second);
  }
  return rosters;
}

// One that names a loss first waits for its host's own roster, which takes that over.
std::vector<std::string> old_rosters_to_remove(const Records& records) {
  std::vector<std::string> names;
  for (const auto& [name, stored] : records.rosters.readable()) {
    if (is_old_roster(records, name) && !records.open_drains().contains(drain_of(name)) &&
        !records.ledger.drains.unreadable().contains(drain_of(name)) &&
        (stored.record.lost().empty() || records.rosters.revision(host_of(name)) != 0))
      names.push_back(name);
  }
  return names;
}

}  // namespace gangway::control
