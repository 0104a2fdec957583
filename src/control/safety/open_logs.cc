#include "control/safety/open_logs.h"

namespace gangway::control {
namespace {

constexpr Duration kTimeout = 3s;
constexpr int kMaxTries = 3;  // a host that is only busy answers one of them
// The rack does without the pages of a host that it has lost. A daemon's restart is over by then.
constexpr Duration kLostAfter = 10s;

// The other open drains that may still send guests into this host's rack.
Names drains_into_rack_of(const ClusterView& cluster, const proto::DrainRecord& drain,
                          const std::string& host) {
  const Records& records = cluster.records;
  const auto is_cordoned = [&](const std::string& each) { return records.cordoned(each); };
  Names others;
  if (std::ranges::all_of(records.hosts_in(records.rack_of(host)), is_cordoned)) return others;
  for (const std::string& id : records.open_drains()) {
    const proto::DrainRecord& other = *cluster.ledger.drains.find(id);
    if (id != drain.gang().id() && other.gang().dedup() == proto::Gang::RACK && !other.has_trial())
      others.insert(id);
  }
  return others;
}

bool is_whole_elsewhere(const ClusterView& cluster, const proto::LastWork::Log& log,
                        const OpenLogs& open) {
  const auto stays = [&](const std::string& host) {
    return cluster.racks.live(host) && !cluster.records.cordoned(host);
  };
  return std::ranges::any_of(open.logs, [&](const proto::LastWork::Log& other) {
    return other.id() == log.id() && other.gang() == log.gang() &&
           std::ranges::any_of(other.whole_on(), stays);
  });
}

}  // namespace

Task<OpenLogs> list_open_logs(ClusterView& cluster, std::vector<proto::DrainRecord> drains) {
  OpenLogs open;
  Names racks;  // any of their hosts may be the writer of a log
  for (const proto::DrainRecord& drain : drains) {
    for (const std::string& host : cluster.records.hosts_in(drain)) {
      Names& others = open.asked_about[host];
      others.merge(drains_into_rack_of(cluster, drain, host));
      if (!others.empty()) racks.insert(cluster.records.rack_of(host));
    }
  }
  if (racks.empty()) co_return open;
  co_await cluster.term.until([&] { return cluster.racks.all_polled(); }, RackLinks::kTimeout);
  for (int tries = 0; tries < kMaxTries; ++tries) {
    std::map<std::string, proto::AskLastWork> questions;
    for (const std::string& rack : racks) {
      for (const std::string& host : cluster.records.hosts_in(rack)) {
        if (open.answered.contains(host) || !cluster.racks.live(host)) continue;
        questions[rack].add_hosts(host);
        questions[rack].set_name_hosts(true);
        questions[rack].set_list_logs(true);
      }
    }
    const auto take = [&](const std::string& rack, const proto::LastWork& reply) {
      const auto& asked = questions[rack].hosts();
      for (const std::string& host : reply.answered()) {
        if (has(asked, host)) open.answered.insert(host);
      }
      for (const proto::LastWork::Log& log : reply.logs()) {
        if (has(asked, log.host())) open.logs.push_back(log);
      }
    };
    co_await cluster.racks.ask_each<proto::LastWork>("", questions, kTimeout, take);
  }
  co_return open;
}

std::string why_logs_are_needed(const ClusterView& cluster, const proto::DrainRecord& drain,
                                const OpenLogs& open) {
  for (const std::string& host : cluster.records.hosts_in(drain)) {
    Names others = drains_into_rack_of(cluster, drain, host);
    if (const auto asked = open.asked_about.find(host); asked != open.asked_about.end())
      std::erase_if(others, [&](const std::string& id) { return !asked->second.contains(id); });
    const bool is_lost =
        cluster.racks.unreachable(host) && now() >= cluster.racks.health(host).since + kLostAfter;
    if (others.empty() || is_lost) continue;
    if (!open.answered.contains(host))
      return fmt::format("{} has not said whether drain {} needs it", host, *others.begin());
    for (const proto::LastWork::Log& log : open.logs) {
      if (log.host() != host || !others.contains(log.gang())) continue;
      if (is_whole_elsewhere(cluster, log, open)) continue;
      return fmt::format(
          "{} has pages of drain {} that no host which stays is known to have; wait until they "
          "have been copied, or that drain has ended",
          host, log.gang());
    }
  }
  return "";
}

}  // namespace gangway::control
