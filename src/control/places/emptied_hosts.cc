#include "control/places/emptied_hosts.h"

#include "control/state/places.h"

namespace gangway::control {
namespace {

bool is_cordoned_since(const Records& records, const std::string& host, etcd::Revision revision) {
  const auto lasts = [&](const std::string& name) {
    const proto::PlaceRecord* place = records.ledger.places.find(name);
    return place != nullptr && place->cordoned_after() < revision;
  };
  return !records.ledger.places.unreadable().contains(host) &&
         std::ranges::any_of(records.cordons_of(host), lasts);
}

}  // namespace

std::map<std::string, etcd::Revision> last_emptied(const Records& records) {
  std::map<std::string, etcd::Revision> emptied;
  for (const auto& [id, stored] : records.ledger.drains.readable()) {
    // A stored summary says only that the hosts were found empty, which is all that is asked here.
    api::Drain summary;
    if (!summary.ParseFromString(stored.record.summary()) || !summary.safe_to_switch_off())
      continue;
    for (const std::string& host : records.hosts_in(stored.record))
      emptied[host] = std::max(emptied[host], stored.revision);
  }
  return emptied;
}

Names hosts_last_seen_empty(const Records& records) {
  Names hosts;
  for (const auto& [host, revision] : last_emptied(records)) {
    if (is_cordoned_since(records, host, revision) && records.place(host).used_after() < revision &&
        records.ledger.hosts.revision(host) < revision)
      hosts.insert(host);
  }
  return hosts;
}

Task<> note_used_hosts(ClusterView& cluster) {
  const Records& records = cluster.records;
  const auto& places = cluster.ledger.places;
  Names used;
  for (const auto& [place, stored] : places.readable()) {
    if (!stored.record.cordoned()) continue;
    for (const std::string& host : records.hosts_at(place)) {
      if (records.load(host).guests > 0) used.insert(host);
    }
  }
  if (used.empty()) co_return;  // so the drains' summaries are seldom read
  const Names empty = hosts_last_seen_empty(records);
  for (const std::string& host : empty) {
    if (!used.contains(host) || places.unreadable().contains(host)) continue;
    etcd::Transaction transaction;
    stage_place(records, transaction, host, place_event::NoteUse());
    co_await cluster.term.write(std::move(transaction));
  }
}

}  // namespace gangway::control
