#include "control/doctor/checkup.h"

#include <ranges>
#include "control/doctor/group_rules.h"
#include "control/fleet/hidden_domains.h"
#include "control/places/emptied_hosts.h"
#include "control/state/control_host_place.h"

#include "control/coordinator/reconciler.h"
#include "control/nova/hooks.h"
#include "control/places/drain_request.h"
#include "control/requests/cluster_api.h"
#include "control/requests/drain_api.h"
#include "ledger/rules/rack_identity.h"
#include "net/doctor_findings.h"

namespace gangway::control {
namespace {

using net::problem;
using net::warning;

constexpr Duration kHostTimeout = 40s;  // a host waits 20 s for its libvirt
constexpr Duration kLeaderTimeout = kHostTimeout + 20s;
constexpr int kMaxFindingsOfHost = 4096;
constexpr size_t kMaxTextBytes = 500;
constexpr size_t kDryRunsAtOnce = 4;

std::string bounded(const std::string& text) { return excerpt(text, kMaxTextBytes); }

class Checkup {
 public:
  Checkup(Coordinator& coordinator, ClusterView& cluster)
      : coordinator_(coordinator), cluster_(cluster) {}

  Task<api::Checkup> run(Names places, api::DrainRequest limits) {
    places_ = places;
    check_control_hosts(co_await ClusterApi(coordinator_).status());
    TaskGroup checks;
    for (const auto& [rack, hosts] : records_.racks()) checks.start(examine_rack(rack));
    co_await checks.join();
    for (const std::string& place : places) checks.start(make_dry_run(place, limits));
    co_await checks.join();
    check_host_uuids();
    check_rack_names();
    for (const proto::Finding& finding : find_broken_rules(records_)) add(finding, "");
    for (const proto::Finding& finding : co_await examine_nova(cluster_))
      add(finding, finding.hosts(0));

    report_.mutable_places()->Add(places.begin(), places.end());
    for (const auto& [key, named] : findings_) {
      proto::Finding& finding = *report_.add_findings() = named.finding;
      finding.mutable_hosts()->Add(named.hosts.begin(), named.hosts.end());
      finding.mutable_guests()->Add(named.guests.begin(), named.guests.end());
    }
    for (const auto& [entry, domains] : domains_by_entry_) {
      proto::AllowEntry& needed = *report_.add_allow();
      needed.set_entry(entry);
      needed.mutable_domains()->Add(domains.begin(), domains.end());
    }
    report_.set_ready(!has_problem_);
    co_return std::move(report_);
  }

 private:
  struct Merged {
    proto::Finding finding;
    Names hosts, guests;
  };

  // Findings that say the same are merged. Problems sort first.
  void add(const proto::Finding& found, const std::string& host, const std::string& guest = "") {
    const bool is_problem = found.severity() != proto::Finding::WARNING;
    has_problem_ |= is_problem;
    const auto finding = (is_problem ? problem : warning)(
        bounded(found.topic()), bounded(found.text()), bounded(found.remedy()));
    Merged& merged = findings_[{!is_problem, finding.topic(), finding.text()}];
    merged.finding = finding;
    if (!host.empty()) merged.hosts.insert(host);
    if (!guest.empty()) merged.guests.insert(guest);
    for (const std::string& each : found.guests()) merged.guests.insert(bounded(each));
  }

  void check_control_hosts(const api::Status& status) {
    if (auto finding = net::check_certificate(cluster_.network.credentials()))
      add(*finding, status.coordinator());
    for (const api::StoreMember& member : status.store()) {
      if (member.must_be_removed()) {
        add(problem("store", "it is revoked or not in store.members, but has not been removed",
                    "See \"Removing a control host\" in store.md."),
            member.name());
      }
      if (member.healthy() || member.must_be_removed()) continue;
      add(warning("store", "this member is down, and one more failure may stop the store",
                  "Start gangway-store there, or replace the member: see store.md."),
          member.name());
    }
    for (const api::StoreDispute& dispute : status.disputes()) {
      add(problem("store", "it does not trust the store", "See `gangway status`, and store.md."),
          dispute.host());
    }
    if (status.awaits_former_hosts()) {
      add(problem("store", "the store that was lost had other hosts, so no place is called safe",
                  "Start every host's daemon, or see `gangway store accept --help`."),
          "");
    }
    for (const std::string& key : status.unreadable_records())
      add(problem("store", fmt::format("the record {} is unreadable", key), "See store.md."), "");
    for (const std::string& text : status.differing_settings())
      add(warning("settings", text, "Give all control hosts the same value, and restart them."),
          "");
    for (const std::string& guest : status.doubled_guests()) {
      add(problem("libvirt", "two hosts run it", "Stop one copy. `gangway vm list` says where."),
          "", guest);
    }
    for (const std::string& guest : status.unsettled_guests()) {
      add(problem("libvirt", "its move waits for you", "`gangway vm list` gives the command."), "",
          guest);
    }
    if (status.has_broken_promise()) {
      add(warning("pause", "every pause will read all memory, since one once missed a change",
                  "See BROKEN PROMISE in operations.md."),
          "");
    }
    if (status.hosts().empty()) {
      add(problem("host", "no host has registered", "Start gangwayd on the hosts with guests."),
          "");
    }
  }

  // One host of each other rack, and more until every host of this rack has one to dial. Racks
  // choose different hosts.
  proto::ExamineRack question_for(const std::string& rack) const {
    std::vector<std::vector<std::string>> others;
    size_t position = 0;
    for (const auto& [name, hosts] : records_.racks()) {
      if (name == rack) position = others.size();
      if (name == rack || !cluster_.racks.reachable(name)) continue;
      std::vector<std::string> live(hosts.begin(), hosts.end());
      std::erase_if(live, [&](const std::string& host) { return !cluster_.racks.live(host); });
      if (!live.empty()) others.push_back(std::move(live));
    }
    proto::ExamineRack question;
    question.set_timeout_ms(kHostTimeout / 1ms);
    size_t count = others.empty() ? 0 : std::max(others.size(), records_.hosts_in(rack).size());
    for (const auto& hosts : others) count = std::max(count, hosts.size());
    for (size_t i = 0; i < count; ++i) {
      const auto& hosts = others[i % others.size()];
      const auto& host =
          *cluster_.ledger.hosts.find(hosts[(position + i / others.size()) % hosts.size()]);
      proto::ExamineRack::Peer& peer = *question.add_peers();
      peer.set_name(host.name());
      peer.set_rack(host.rack());
      peer.set_address(host.address());
    }
    return question;
  }

  Task<> examine_rack(std::string rack) {
    Names silent = records_.hosts_in(rack);
    proto::ExaminedRack reply;
    const proto::ExamineRack question = question_for(rack);
    co_await try_await(cluster_.racks.ask<proto::ExaminedRack>(rack, question, kLeaderTimeout),
                       reply);
    for (const proto::ExaminedHost& answer : reply.answers()) {
      if (silent.erase(answer.host()) == 0) continue;
      for (int i = 0; i < std::min(answer.findings_size(), kMaxFindingsOfHost); ++i)
        add(answer.findings(i), answer.host());
      for (const proto::AllowEntry& needed :
           answer.allow() | std::views::take(kMaxFindingsOfHost)) {
        for (const std::string& domain : needed.domains() | std::views::take(1))
          domains_by_entry_[bounded(needed.entry())].insert(excerpt(domain));
      }
      api::ExaminedHost& host = *report_.add_hosts();
      host.set_name(answer.host());
      *host.mutable_platform() = answer.platform();
      if (!answer.libvirt_host_uuid().empty())
        hosts_by_uuid_[answer.libvirt_host_uuid()].insert(answer.host());
    }
    for (const std::string& host : silent) add(silence_of(host), host);
  }

  proto::Finding silence_of(const std::string& host) const {
    if (value_at(cluster_.ledger.hosts.readable(), host).record.protocol() !=
        net::kProtocolVersion) {
      return problem("host", "it does not answer, and its version does not match the coordinator's",
                     "Upgrade gangwayd there, and restart it.");
    }
    const bool is_asked_about = places_.contains(host) || places_.contains(records_.rack_of(host));
    if (records_.may_be_switched_off(host) &&
        (!may_hide_domains(cluster_, host) || seen_empty_.contains(host)) && !is_asked_about) {
      return warning("host", "it does not answer, but it is cordoned and has no guest",
                     "Switch it on and uncordon it when its maintenance is over.");
    }
    return problem("host", "it does not answer",
                   "See `systemctl status gangwayd` and the log there, and let the control hosts "
                   "and its rack reach its port. If it has no power: `gangway host confirm-off`.");
  }

  void check_rack_names() {
    for (const auto& [rack, hosts] : records_.racks()) {
      for (const auto& [other, others] : records_.racks()) {
        if (other >= rack || !ledger::is_one_rack(rack, other)) continue;
        const std::string text = fmt::format(
            "{} and {} count as one rack, but each has a leader with only a part of the cap", other,
            rack);
        add(warning("host", text, "Issue its hosts' certificates with one --rack."),
            *(hosts.size() < others.size() ? hosts : others).begin());
      }
    }
  }

  void check_host_uuids() {
    for (const auto& [uuid, hosts] : hosts_by_uuid_) {
      if (hosts.size() < 2) continue;
      const proto::Finding finding =
          problem("libvirt", "libvirt takes these for one host, since each has the UUID " + uuid,
                  "Set host_uuid_source = \"machine-id\" in libvirtd.conf, and restart libvirtd.");
      for (const std::string& host : hosts) add(finding, host);
    }
  }

  Task<> make_dry_run(std::string place, api::DrainRequest request) {
    const Semaphore::Permit permit = co_await dry_runs_.acquire();
    const std::string remedy = "Remove the cause. `gangway drain PLACE --dry-run` shows the plan.";
    request.add_places(place);
    api::Plan plan;
    try {
      plan = co_await DrainApi(coordinator_).plan_drain(request);
    } catch (const Error& error) {
      if (cluster_.term.over()) throw;
      plan.add_obstacles(error.what());
    }
    for (const std::string& obstacle : plan.obstacles())
      add(problem("drain", fmt::format("{} cannot be emptied: {}", place, obstacle), remedy), "");
    for (const api::PlannedMove& move : plan.moves()) {
      if (move.refused().empty()) continue;
      add(problem("drain", "a drain would leave the guest behind: " + move.refused(), remedy),
          move.source(), move.guest());
    }
  }

  Coordinator& coordinator_;
  ClusterView& cluster_;
  const Records& records_ = cluster_.records;
  const Names seen_empty_ = hosts_last_seen_empty(records_);
  Names places_;
  Semaphore dry_runs_{kDryRunsAtOnce};
  std::map<std::tuple<bool, std::string, std::string>, Merged> findings_;
  std::map<std::string, Names> hosts_by_uuid_, domains_by_entry_;
  bool has_problem_ = false;
  api::Checkup report_;
};

// Each rack that has guests. A cluster of one rack can be drained only host by host.
Names usual_places(const Records& records) {
  Names places;
  for (const auto& [rack, hosts] : records.racks()) {
    for (const std::string& host : hosts) {
      if (records.load(host).guests > 0) places.insert(records.racks().size() > 1 ? rack : host);
    }
  }
  return places;
}

}  // namespace

Task<api::Checkup> check_up(Coordinator& coordinator, api::CheckupRequest request) {
  const auto reconciler = co_await coordinator.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const Names places(request.places().begin(), request.places().end());
  for (const std::string& place : places) check_place(cluster.records, place);
  api::DrainRequest limits;
  if (request.has_max_pause_us()) {
    check_max_pause(request.max_pause_us());
    limits.set_max_pause_us(request.max_pause_us());
  }
  co_await cluster.await_polled();
  Checkup checkup(coordinator, cluster);
  api::Checkup report =
      co_await checkup.run(places.empty() ? usual_places(cluster.records) : places, limits);
  if (co_await coordinator.confirmed_reconciler() != reconciler) throw not_leader();
  co_return report;
}

}  // namespace gangway::control
