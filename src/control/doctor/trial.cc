#include "control/doctor/trial.h"

#include <ranges>

#include "control/coordinator/reconciler.h"
#include "control/drain/report.h"
#include "control/fleet/trial_steps.h"
#include "control/places/drain_request.h"
#include "control/requests/drain_api.h"
#include "ledger/rules/domains.h"

namespace gangway::control {
namespace {

using proto::TrialStep;

constexpr Duration kListTimeout = 1min;
constexpr Duration kMoveTimeout = 3min;
constexpr Duration kRemovalTimeout = 10s;
constexpr Duration kMaxPause = 10s;  // a trial asks whether moves are right, and reports the pause
constexpr size_t kMaxAttempts = 3;
constexpr char kOvertaken[] = "a drain has begun, which comes first";

bool is_draining(const Records& records) {
  return std::ranges::any_of(records.open_drains(), [&](const std::string& id) {
    return !records.ledger.drains.find(id)->has_trial();
  });
}

std::string why_unsuitable(const ClusterView& cluster, const std::string& host) {
  if (!cluster.ledger.hosts.find(host)->has_libvirt()) return "has no libvirt_uri";
  if (!cluster.racks.live(host)) return "does not answer";
  return cluster.records.cordoned(host) ? "is cordoned" : "";
}

// By default, the suitable host with the most free memory, and the same of another rack.
std::vector<std::string> choose_hosts(const ClusterView& cluster,
                                      const api::TrialRequest& request) {
  const Records& records = cluster.records;
  if (request.hosts().empty()) {
    const auto all = std::views::keys(cluster.ledger.hosts.readable());
    const auto suits = [&](const std::string& host) {
      return why_unsuitable(cluster, host).empty();
    };
    const std::string first = roomiest(cluster, all, suits);
    for (const bool across : {true, false}) {
      const std::string second = roomiest(cluster, all, [&](const std::string& host) {
        return suits(host) && host != first &&
               (records.rack_of(host) != records.rack_of(first)) == across;
      });
      if (!second.empty()) return {first, second};
    }
    throw Error(Error::kConflict, "a trial needs two live, uncordoned hosts with libvirt_uri");
  }
  if (request.hosts_size() != 2 || request.hosts(0) == request.hosts(1))
    throw Error(Error::kInvalid, "name two different hosts for the trial, or none");
  for (const std::string& host : request.hosts()) {
    if (records.rack_of(host).empty())
      throw Error(Error::kNotFound, "there is no host {}; `gangway host list` lists them", host);
    if (const std::string reason = why_unsuitable(cluster, host); !reason.empty())
      throw Error(Error::kConflict, "{} {}, so it cannot take part in a trial", host, reason);
  }
  return {request.hosts().begin(), request.hosts().end()};
}

class Trial {
 public:
  Trial(Coordinator& coordinator, ClusterView& cluster, std::vector<std::string> hosts,
        std::string actor)
      : coordinator_(coordinator),
        cluster_(cluster),
        hosts_(std::move(hosts)),
        actor_(std::move(actor)) {}

  Task<api::Trial> run() {
    report_.set_domain(name_);
    if (const auto error = co_await try_await(move_there_and_back())) {
      // A drain may take the domain away in any step, but that explains no wrong memory.
      const bool gives_way = is_overtaken() && error->kind() != Error::kCorrupt;
      report_.set_failure(gives_way ? kOvertaken : error->what());
    }
    if (cluster_.term.over()) throw not_leader();
    report_.set_passed(report_.failure().empty());
    report_.set_removed(!co_await try_await(remove()));
    cluster_.term.announce({.actor = actor_,
                            .kind = "trial",
                            .subject = listed(hosts_),
                            .text = report_.passed() ? "passed" : "failed: " + report_.failure()});
    co_return std::move(report_);
  }

 private:
  // Whether a real drain has begun since the trial did. A short one may already be over.
  bool is_overtaken() const {
    return std::ranges::any_of(
        std::views::values(cluster_.ledger.drains.readable()),
        [&](auto& drain) { return !drain.record.has_trial() && drain.revision > began_after_; });
  }

  void give_way() const {
    if (is_overtaken()) throw Error(Error::kConflict, "{}", kOvertaken);
  }

  Task<proto::TrialStepDone> step(const std::string& host, TrialStep::Action action) {
    TrialStep step;
    step.set_action(action);
    step.set_name(name_);
    step.set_kvm(report_.kvm());
    return take_trial_step(cluster_, host, step);
  }

  Task<> move_there_and_back() {
    bool kvm = true;
    for (const std::string& name : hosts_) {
      const proto::Platform platform = (co_await step(name, TrialStep::PREPARE)).platform();
      api::ExaminedHost& host = *report_.add_hosts();
      host.set_name(name);
      *host.mutable_platform() = platform;
      kvm &= platform.kvm();
    }
    report_.set_kvm(kvm);
    give_way();
    co_await step(hosts_[0], TrialStep::START);
    co_await cluster_.term.until([&] { return rests_on(hosts_[0]) || is_overtaken(); },
                                 kListTimeout);
    if (!rests_on(hosts_[0]))
      throw Error(Error::kFailed, "{} has not listed the domain; its log says why", hosts_[0]);
    report_.set_memory_bytes(guest()->definition().memory_bytes());
    co_await check_on(hosts_[0]);
    co_await move(hosts_[0], hosts_[1]);
    co_await move(hosts_[1], hosts_[0]);
  }

  const proto::GuestRecord* guest() const { return cluster_.records.guest(name_); }

  bool rests_on(const std::string& host) const {
    return guest() != nullptr && guest()->state() == proto::GuestRecord::RUNNING &&
           guest()->owner() == host && !guest()->has_uncommitted();
  }

  Task<> check_on(const std::string& host) {
    const uint32_t wrong = (co_await step(host, TrialStep::CHECK)).wrong_words();
    if (wrong == 0) co_return;
    throw Error(Error::kCorrupt, "on {}, the domain found wrong words in its memory {} times", host,
                wrong);
  }

  Task<> move(const std::string& source, const std::string& destination) {
    give_way();
    const std::string id = co_await start_drain(source, destination);
    const Records& records = cluster_.records;
    const auto is_over = [&] { return !records.open_drains().contains(id); };
    co_await cluster_.term.until(
        [&] {
          return is_over() || is_overtaken() ||
                 (records.moves_of(id).size() >= kMaxAttempts && !rests_on(destination));
        },
        kMoveTimeout);
    const api::Drain progress = coordinator_.reconciler()->progress(id);
    if (!is_over()) co_await cancel(id);

    std::string reason = !progress.refusals().empty() ? progress.refusals(0).reason()
                         : guest() == nullptr         ? "the domain has stopped"
                                                      : "";
    std::optional<proto::MoveRecord> committed;
    const api::Report report = make_report(records, progress);
    for (const proto::MoveRecord& attempt : report.moves()) {
      *report_.add_moves() = attempt;
      if (attempt.outcome() == proto::MoveRecord::COMMITTED) committed = attempt;
    }
    if (!committed) {
      if (reason.empty() && !report.moves().empty()) reason = report.moves().rbegin()->reason();
      if (reason.empty()) reason = "it was still waiting for " + progress.waiting_for();
      throw Error(Error::kFailed, "moving it from {} to {}: {}", source, destination, reason);
    }
    if (committed->source_check() != proto::MoveRecord::CHECKED)
      throw Error(Error::kFailed, "{} failed before it had compared its copy", source);
    if (const uint64_t pages = committed->stats().pause().pages_wrongly_unread())
      throw Error(Error::kCorrupt, "{} pages on {} differ from what was sent", pages, source);
    co_await check_on(destination);
  }

  Task<std::string> start_drain(const std::string& source, const std::string& destination) {
    proto::DrainRecord::Trial trial;
    trial.set_guest(name_);
    trial.set_source(source);
    trial.set_destination(destination);
    proto::DrainRecord drain = draft_trial(cluster_.records, cluster_.settings, trial, kMaxPause);
    drain.set_started_by(actor_);
    drain.set_started_unix_ms(unix_ms());
    drain.set_started_after(cluster_.ledger.cache.revision());
    drain.set_coordinator_term(cluster_.term.number());
    const std::string id = drain.gang().id();
    co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
      if (cluster_.ledger.drains.find(id) != nullptr) return {};
      share_fingerprints_with_open_gangs(cluster_.records, *drain.mutable_gang());
      cluster_.ledger.drains.put(transaction, id, 0, drain);
      return {};
    });
    co_return id;
  }

  Task<> cancel(const std::string& id) {
    api::UpdateDrain request;
    request.set_id(id);
    request.set_action(api::UpdateDrain::CANCEL);
    co_await DrainApi(coordinator_).update_drain(request, actor_);
  }

  // A drain that has begun meanwhile may have taken the domain to a third host.
  Task<> remove() {
    TaskGroup hosts;
    for (const std::string& host : hosts_) hosts.start(remove_trials_from(cluster_, host));
    co_await hosts.join();
    if (!co_await cluster_.term.until([&] { return guest() == nullptr; }, kRemovalTimeout))
      throw Error(Error::kUnknown, "the domain is still listed");
  }

  Coordinator& coordinator_;
  ClusterView& cluster_;
  const std::vector<std::string> hosts_;
  const std::string actor_;
  const std::string name_ = fmt::format("{}{:08x}", ledger::kTrialPrefix, random_id() >> 32);
  const etcd::Revision began_after_ = cluster_.ledger.cache.revision();
  api::Trial report_;
};

}  // namespace

Task<api::Trial> run_trial(Coordinator& coordinator, api::TrialRequest request, std::string actor) {
  const auto reconciler = co_await coordinator.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const Semaphore::Permit permit = co_await cluster.one_trial.acquire();
  co_await cluster.await_polled();
  // A trial's cap would apply to that drain too.
  if (is_draining(cluster.records))
    throw Error(Error::kConflict, "a drain is open; run the trial when it has ended");
  Trial trial(coordinator, cluster, choose_hosts(cluster, request), std::move(actor));
  co_return co_await trial.run();
}

}  // namespace gangway::control
