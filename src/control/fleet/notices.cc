#include "control/fleet/notices.h"

#include <ranges>

#include "base/names.h"

namespace gangway::control {
namespace {

constexpr size_t kMaxTextBytes = 600;
constexpr int kMaxAtOnce = 16;  // of one host, so that it cannot hold up the others

// A host may say only what it has done itself, and so cannot forge the events that reports count.
std::string kind_of(const proto::Notices::Notice& notice) {
  static const Names kKinds{"undefined", "redefined", "kept", "destroyed"};
  return kKinds.contains(notice.kind()) ? notice.kind() : "notice";
}

}  // namespace

Task<> log_notices(ClusterView& cluster) {
  const auto& table = cluster.ledger.notices;
  std::vector<std::string> hosts;
  for (const auto& [host, stored] : table.readable()) {
    if (!stored.record.notices().empty()) hosts.push_back(host);
  }
  for (const std::string& host : hosts) {
    auto [record, revision] = value_at(table.readable(), host);
    std::vector<Event> events;
    for (const auto& notice : record.notices() | std::views::take(kMaxAtOnce)) {
      events.push_back({.actor = host,
                        .kind = kind_of(notice),
                        .subject = is_name(notice.guest()) ? notice.guest() : "",
                        .text = excerpt(notice.text(), kMaxTextBytes),
                        .by_host = true});
    }
    if (events.empty()) continue;
    record.mutable_notices()->DeleteSubrange(0, events.size());
    etcd::Transaction transaction;
    table.put(transaction, host, revision, record);
    co_await cluster.term.write_with_events(std::move(transaction), std::move(events));
  }
}

}  // namespace gangway::control
