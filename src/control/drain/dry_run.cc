#include "control/drain/dry_run.h"

#include <cmath>

#include "control/drain/definitions.h"
#include "control/drain/shutdowns.h"
#include "control/fleet/accepted_store.h"
#include "control/fleet/inactive_domains.h"
#include "control/nova/hooks.h"
#include "control/plan/checked_plan.h"
#include "control/recover/domain_troubles.h"
#include "control/recover/guest_state.h"
#include "control/recover/uncommitted_moves.h"
#include "control/safety/safety.h"
#include "control/state/reserves.h"
#include "control/state/routes.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/huge_pages.h"

namespace gangway::control {
namespace {

constexpr double kDeadlineMargin = 1.05;  // for the error of the estimate
constexpr int kMostPlansForDeadline = 3;
constexpr uint64_t kNoCap = 100'000'000'000'000;
// libvirt stops and resumes a domain, and QEMU saves and loads its devices. The smallest domain has
// needed several times this: see journal/bugs/dry-run-accepts-a-pause-that-no-domain-can-meet.md.
constexpr Duration kLeastPauseOfDomain = 10ms;

// As in ImageReplicas, once the drain has cordoned its hosts.
bool could_keep_replica(const ClusterView& cluster, const proto::DrainRecord& drain,
                        const proto::GuestRecord& guest, const std::string& host) {
  const Records& records = cluster.records;
  if (!cluster.racks.live(host) || records.covers(drain, host)) return false;
  if (has(guest.image().hosts(), host)) return true;
  const bool follows_owner = records.cordoned(guest.owner()) &&
                             records.rack_of(guest.owner()) == records.rack_of(host) &&
                             !records.may_be_switched_off(host);
  return cluster.has_disk_for(guest.definition(), host) &&
         (!records.cordoned(host) || follows_owner);
}

// For a guest that runs elsewhere, and has a replica of its image in the drain's places.
std::string why_replica_stays(const ClusterView& cluster, const proto::DrainRecord& drain,
                              const proto::GuestRecord& guest) {
  const proto::Image& image = guest.image();
  if (guest.has_move() || guest.has_uncommitted() || !image.restorable()) return "";
  if (std::ranges::none_of(image.hosts(), [&](auto& host) { return cluster.racks.live(host); })) {
    return "no live host has its image, so that cannot be copied away";
  }
  uint32_t keepers = 0;
  for (const auto& [host, stored] : cluster.ledger.hosts.readable()) {
    keepers += could_keep_replica(cluster, drain, guest, host);
    if (keepers >= cluster.settings.copies) return "";
  }
  return "no other host can take a replica of its image; uncordon one, or run `gangway image "
         "prune`";
}

// It goes by one answer of the host alone. Compared with anything later, that would blame a domain
// which has left meanwhile.
std::string why_plan_is_incomplete(const ClusterView& cluster, const std::string& host,
                                   const SafetyEvidence& evidence) {
  const HostAnswer& answer = evidence.survey.of(host);
  if (!cluster.racks.live(host)) return "";
  if (!answer.error.empty()) return fmt::format("its libvirt does not answer ({})", answer.error);
  if (!answer.listing) return "its libvirt does not answer";
  const Listing& listing = *answer.listing;
  const bool is_managed = cluster.records.has_libvirt(host);
  for (const auto& [uuid, domain] : listing.domains) {
    if (!listing.has_process_of(uuid) || !cluster.records.moving_as(uuid).empty() ||
        (is_managed && domain.is_described)) {
      continue;
    }
    return fmt::format("it runs the domain {}, {}", domain.name,
                       is_managed ? "which it has not described yet; its log may say why"
                                  : "but has no libvirt_uri in its configuration");
  }
  if (!cluster.records.open_drains().empty()) return "";  // a QEMU may have come since the list
  const auto has_process = [&](const auto& each) { return listing.has_process_of(each.first); };
  return why_qemu_matters(host, evidence, std::ranges::count_if(listing.domains, has_process));
}

// A drain still tries such a domain, since only an attempt shows what its two hosts need.
std::string why_pause_is_out_of_reach(const ClusterView& cluster, const proto::DrainRecord& drain,
                                      const proto::GuestDefinition& guest) {
  const Duration limit = cluster.max_pause(guest, drain.gang());
  if (!guest.has_libvirt() || limit == 0s || limit >= kLeastPauseOfDomain) return "";
  return fmt::format("libvirt and QEMU need more than {} for any pause; raise --max-pause",
                     format_duration(limit));
}

// What would keep a drain from ending as safe if it were started now, apart from the guests that
// its plan refuses.
Names foresee_obstacles(const ClusterView& cluster, const proto::DrainRecord& drain,
                        const SafetyEvidence& evidence) {
  const Records& records = cluster.records;
  Names obstacles;
  const auto note = [&](const std::string& guest, const std::string& reason) {
    if (!reason.empty()) obstacles.insert(guest + ": " + reason);
  };
  note("store", why_former_hosts_are_awaited(records));
  Names needing;  // the guests that need one of its hosts
  Names groups;   // of those that are to leave
  for (const std::string& host : records.hosts_in(drain)) {
    for (const std::string& name : cluster.ledger.hosts.find(host)->unmanaged_guests())
      note(name, cluster.why_held_on_host(name, host));
    note(host, why_plan_is_incomplete(cluster, host, evidence));
    if (!cluster.racks.live(host)) note(host, why_silence_matters(cluster, host, evidence));
    for (const std::string& name : cluster.records.guests_of(host)) {
      const proto::GuestRecord& guest = *cluster.records.guest(name);
      needing.insert(name);
      if (guest.owner() == host) {
        groups.insert(guest.definition().group());
        note(name, cluster.why_held_on_host(name, host));
      } else if (!records.covers(drain, guest.owner())) {
        note(name, why_replica_stays(cluster, drain, guest));
      }
    }
  }
  for (const auto& [guest, hosts] : cluster.inventory.doubled()) {
    if (std::ranges::any_of(hosts, [&](auto& host) { return records.covers(drain, host); }))
      note(guest, describe_doubled(hosts));
  }
  for (const Trouble& trouble : find_fenced(cluster)) {
    if (records.covers(drain, trouble.host)) note(trouble.domain.name(), trouble.text);
  }
  for (const std::string& name : records.guests_in(drain))
    note(name, why_pause_is_out_of_reach(cluster, drain, records.guest(name)->definition()));
  for (const std::string& name : records.uncommitted()) {
    const proto::GuestRecord& guest = *cluster.records.guest(name);
    const std::string& group = guest.definition().group();
    const bool is_awaited =
        needing.contains(name) || (groups.contains(group) && !cluster.may_move_more(group));
    if (is_awaited && !can_commit(cluster, guest)) note(name, describe_uncommitted(cluster, guest));
  }
  return obstacles;
}

// Which cap, other than the drain's own, keeps this rack's uplink below `needed`. Empty if none
// does.
std::string cap_in_the_way(const Records& records, const OtherDrains& others,
                           const std::string& rack, double needed) {
  if (const uint64_t own = records.own_cap(rack); own > 0 && own < needed) {
    return fmt::format("{} has its own cap of {}", rack, format_bit_rate(own));
  }
  for (const uint64_t cap : value_at(others.caps, rack)) {
    if (cap < needed) return fmt::format("another drain caps {} at {}", rack, format_bit_rate(cap));
  }
  return "";
}

// A drain's time is inversely proportional to its cap, unless other caps stand in the way.
void judge_deadline(const Records& records, const OtherDrains& others, api::Plan& plan,
                    double deadline) {
  plan.set_deadline_seconds(deadline);
  plan.set_meets_deadline(plan.seconds() <= deadline);
  const auto bytes_on = [](const api::PlannedUplink& uplink) -> double {
    return std::max(uplink.bytes_in(), uplink.bytes_out());
  };
  double longest = 0;
  for (const auto& uplink : plan.uplinks()) {
    longest = std::max(longest, bytes_on(uplink) / uplink.cap_bits_per_second());
  }
  double most = 0;
  const Reserves reserves(records);
  uint64_t lowest = kMinCap;
  for (const auto& [rack, hosts] : records.racks())
    lowest = std::max(lowest, reserves.lowest_cap(rack));
  for (const auto& uplink : plan.uplinks()) {
    if (bytes_on(uplink) == 0) continue;
    const double needed = bytes_on(uplink) / longest * plan.seconds() / deadline;
    most = std::max(most, needed);
    if (plan.meets_deadline()) continue;
    plan.set_deadline_obstacle(cap_in_the_way(records, others, uplink.rack(), needed));
    if (!plan.deadline_obstacle().empty()) return;
  }
  const double megabits = kDeadlineMargin * most / 1e6;
  plan.set_cap_for_deadline(std::clamp(std::ceil(megabits), lowest / 1e6, 1e9) * 1e6);
}

// A writer sends its pages more often under a lower cap, so a cap is named only once a plan that is
// made for it meets the deadline.
Task<> confirm_cap_for_deadline(ClusterView& cluster, const Survey& survey, PlanRequest request,
                                const ForeseenDefinitions& definitions, api::Plan& plan) {
  for (int tries = 0; tries < kMostPlansForDeadline; ++tries) {
    const uint64_t cap = plan.cap_for_deadline();
    if (!plan.meets_deadline() || cap >= plan.cap_bits_per_second()) co_return;
    request.drain.set_cap_bits_per_second(cap);
    Plan slower = co_await make_plan(cluster, survey, request);
    definitions.add_traffic_to(slower.totals, cluster.records);
    const double excess = slower.totals.seconds() / plan.deadline_seconds();
    if (excess <= 1) co_return;
    const uint64_t higher = std::ceil(kDeadlineMargin * excess * cap / 1e6) * 1e6;
    plan.set_cap_for_deadline(std::min(higher, plan.cap_bits_per_second()));
  }
}

// `stuck` has the guests whose obstacles last.
void foresee_shutdowns(const ClusterView& cluster, const Names& stuck, api::Plan& plan) {
  if (!plan.obstacles().empty()) return;
  for (const api::PlannedMove& move : plan.moves()) {
    if (move.refused().empty()) continue;
    if (!stuck.contains(move.guest()) || move.refused() == LibvirtHosts::kUnanswered ||
        !may_be_shut_down(cluster, move.guest()))
      return plan.clear_shut_down();
    plan.add_shut_down(move.guest());
  }
}

// A drain would wait for such a guest to run, and then give up.
std::string why_it_stays_down(const proto::GuestRecord& guest) {
  const bool is_stopped = guest.state() == proto::GuestRecord::STOPPED;
  if (is_stopped && !guest.last_error().empty()) return guest.last_error();
  if (!is_stopped && guest.state() != proto::GuestRecord::BOOTING) return "";
  const auto& hosts = guest.restart().failed_on();
  return hosts.empty() ? "" : listed(hosts) + " could not start it; see `gangway events`";
}

// Why a guest would be refused, whatever the other hosts are like.
std::string why_it_cannot_leave(const proto::GuestRecord& guest, const std::string& unmovable) {
  if (guest.state() == proto::GuestRecord::FAILED)
    return "it could not be restarted: " + guest.last_error();
  const std::string reason = why_it_stays_down(guest);
  if (!reason.empty()) return "it does not run: " + reason;
  // A drain gives the listed obstacle. libvirt's own error may be only a result of that.
  const std::string& listed = guest.definition().libvirt().obstacle();
  const bool is_refused = !unmovable.empty() && unmovable != LibvirtHosts::kUnanswered;
  return is_refused && !listed.empty() ? ledger::why_it_must_stay(guest.definition()) : unmovable;
}

PlannedNames names_in(const Records& records, const Plan& plan) {
  PlannedNames names;
  for (const Plan::Step& step : plan.steps) {
    const proto::GuestRecord* guest = records.guest(step.move.guest());
    if (guest != nullptr && !step.move.destination().empty())
      names.emplace(step.move.destination(), guest->definition().libvirt().name());
  }
  return names;
}

}  // namespace

Task<api::RollPlan::Rack> foresee_rack(ClusterView& cluster, std::string name) {
  proto::DrainRecord drain;
  drain.add_places(name);
  const SafetyEvidence evidence = co_await ask_libvirts(cluster, cluster.records.hosts_in(drain));
  const auto unmovable = co_await cluster.libvirt.find_unmovable(drain);
  api::Plan plan;
  for (const std::string& each : foresee_obstacles(cluster, drain, evidence))
    plan.add_obstacles(each);
  api::RollPlan::Rack rack;
  rack.set_name(name);
  Names stuck;
  for (const std::string& each : cluster.records.guests_in(drain)) {
    const proto::GuestRecord& guest = *cluster.records.guest(each);
    rack.set_guests(rack.guests() + 1);
    rack.set_memory_bytes(rack.memory_bytes() + guest.definition().memory_bytes());
    std::string why = why_it_cannot_leave(guest, value_at(unmovable, each));
    if (why.empty()) why = ledger::why_it_must_stay(guest.definition());
    if (why.empty()) continue;
    *plan.add_moves() = refused_move(guest, why);
    stuck.insert(each);
  }
  foresee_shutdowns(cluster, stuck, plan);
  *rack.mutable_shut_down() = plan.shut_down();
  *rack.mutable_obstacles() = plan.obstacles();
  for (const api::PlannedMove& move : plan.moves()) {
    if (plan.shut_down().empty())
      rack.add_obstacles(fmt::format("{}: {}", move.guest(), move.refused()));
  }
  for (std::string& domain : inactive_domains(cluster, drain))
    rack.add_inactive_domains(std::move(domain));
  co_return rack;
}

Task<api::Plan> dry_run(ClusterView& cluster, proto::DrainRecord drain, OtherDrains others,
                        double deadline_seconds, Names left_out) {
  const Time began = now();
  const SafetyEvidence evidence = co_await ask_libvirts(cluster, cluster.records.hosts_in(drain));
  const auto leaving = [&] {
    std::vector<std::string> guests = cluster.records.guests_in(drain);
    std::erase_if(guests, [&](const std::string& guest) { return left_out.contains(guest); });
    return guests;
  };
  Survey survey(cluster);
  TaskGroup questions;
  questions.start(survey.take(drain, leaving(), /*patience=*/INFINITY));
  std::map<std::string, std::string> unmovable;
  questions.start([&]() -> Task<> { unmovable = co_await cluster.libvirt.find_unmovable(drain); });
  ForeseenDefinitions definitions;
  if (drain.moves_definitions()) {
    questions.start([&]() -> Task<> {
      definitions =
          co_await foresee_definitions(cluster, drain, PlannedNames(), began + kWaitForReadings);
    });
  }
  co_await questions.join();
  Names obstacles = foresee_obstacles(cluster, drain, evidence);

  PlanRequest request{.drain = drain, .others = others};
  std::vector<api::PlannedMove> failed;
  Names stuck;
  for (const auto& name : leaving()) {
    const proto::GuestRecord& guest = *cluster.records.guest(name);
    if (const auto why = why_it_cannot_leave(guest, value_at(unmovable, name)); !why.empty()) {
      failed.push_back(refused_move(guest, why));
      stuck.insert(name);
    } else if (guest.state() != proto::GuestRecord::DELETING) {
      request.waiting.push_back({name});
      std::multiset<std::string> hosts = cluster.hosts_reserved_for(name);
      if (guest.has_move()) hosts.insert(guest.move().destination());
      for (const std::string& host : hosts) {
        request.taken[host].memory += guest.definition().memory_bytes();
        request.taken[host].huge.add(ledger::huge_pages_of(guest.definition()), +1);
        request.taken[host].groups.insert(guest.definition().group());
      }
      const double disk = survey.content(guest.definition())->disk_bytes();
      for (const std::string& host : Names(hosts.begin(), hosts.end())) {
        request.taken[host].disk += disk;
        for (const std::string& mirror : cluster.mirrors_of(host, drain.gang().copies()))
          request.taken[mirror].disk += disk;
      }
    }
  }
  Plan plan = co_await make_checked_plan(cluster, survey, request, began);
  // Definitions move last, so they give way to running domains, for their names and their files.
  const PlannedNames running = names_in(cluster.records, plan);
  const auto clashes = [&](auto& each) {
    return running.contains({each.destination(), each.guest()}) ||
           (each.disk_bytes() > 0 && has(std::views::keys(running), each.destination()));
  };
  if (std::ranges::any_of(definitions.list, clashes))
    definitions = co_await foresee_definitions(cluster, drain, running, began + kWaitForAnswers);
  for (auto& step : plan.steps) {
    if (step.cannot_move) stuck.insert(step.move.guest());
    const proto::GuestRecord* guest = cluster.records.guest(step.move.guest());
    if (guest != nullptr && guest->definition().has_libvirt() && step.move.refused().empty() &&
        survey.pause(step.move.guest()).has_hook())
      plan.totals.set_unasked_hooks(plan.totals.unasked_hooks() + 1);
    if (guest != nullptr) step.move.set_disk_bytes(ledger::local_bytes_of(guest->definition()));
    *plan.totals.add_moves() = std::move(step.move);
  }
  plan.totals.mutable_moves()->Add(failed.begin(), failed.end());
  obstacles.insert(plan.totals.obstacles().begin(), plan.totals.obstacles().end());
  plan.totals.mutable_obstacles()->Assign(obstacles.begin(), obstacles.end());
  definitions.add_traffic_to(plan.totals, cluster.records);
  *plan.totals.mutable_definitions() = definitions.list;
  Names to_move;
  for (const api::Straggler& domain : plan.totals.definitions()) {
    if (!domain.destination().empty()) to_move.insert(domain.guest() + " on " + domain.source());
  }
  for (std::string& domain : inactive_domains(cluster, drain)) {
    if (!to_move.contains(domain)) plan.totals.add_inactive_domains(std::move(domain));
  }
  if (!is_routed(drain)) foresee_shutdowns(cluster, stuck, plan.totals);
  if (deadline_seconds > 0) {
    judge_deadline(cluster.records, others, plan.totals, deadline_seconds);
    co_await confirm_cap_for_deadline(cluster, survey, request, definitions, plan.totals);
  }
  if (deadline_seconds > 0 && !plan.totals.meets_deadline() &&
      plan.totals.deadline_obstacle().empty()) {
    request.drain.set_cap_bits_per_second(kNoCap);
    const Plan fastest = co_await make_plan(cluster, survey, request);
    if (const double least = fastest.totals.seconds(); least > deadline_seconds) {
      plan.totals.set_deadline_obstacle(fmt::format(
          "its traffic needs a cap of {}, and even then its hosts need about {}",
          format_bit_rate(plan.totals.cap_for_deadline()), format_duration(from_seconds(least))));
      plan.totals.clear_cap_for_deadline();
    }
  }
  co_return std::move(plan.totals);
}

}  // namespace gangway::control
