#include "control/plan/planner.h"

#include "base/pool.h"
#include "control/fleet/hidden_domains.h"
#include "control/nova/limits.h"
#include "control/plan/destinations.h"
#include "control/plan/fast_writers.h"
#include "control/recover/guest_state.h"
#include "control/state/cordon_text.h"
#include "control/state/routes.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/huge_pages.h"
#include "ledger/rules/staging.h"

namespace gangway::control {
namespace {

using placement::kNowhere;
using placement::Problem;

constexpr size_t kAmpleHosts = 256;

// As HostChecks::fit_of(), for any guest. If `place` is not empty, all hosts outside it are unable.
HostChecks::Fit fit_on_route(const Records& records, HostChecks& checks,
                             const proto::GuestDefinition& guest, const std::string& place,
                             const std::vector<std::string>& hosts) {
  std::vector<std::string> inside, outside;
  for (const std::string& host : hosts)
    (place.empty() || records.is_in(place, host) ? inside : outside).push_back(host);
  if (!place.empty() && records.hosts_at(place).empty() &&
      records.ledger.hosts.unreadable().empty())
    return {.obstacle = place + " has been forgotten; choose another host with `gangway vm move`"};
  if (!place.empty() && inside.empty())
    return {.obstacle = place + " is cordoned, or its rack has too few hosts that are not"};
  HostChecks::Fit fit = guest.has_libvirt() ? checks.fit_of(guest, inside) : HostChecks::Fit();
  fit.unable.insert(fit.unable.end(), outside.begin(), outside.end());
  std::ranges::sort(fit.unable);
  return fit;
}

// Translates from the cluster to a Problem, and from its Placement back.
class Planner {
 public:
  Planner(const ClusterView& cluster, const Survey& survey, const PlanRequest& request)
      : cluster_(cluster), survey_(survey), request_(request), drain_(request.drain) {
    problem_.dedup = drain_.gang().dedup();
    for (const std::string& host : to_.permitted) {
      if (!cluster.racks.live(host)) unreachable_.insert(host);
      if (!cluster.inventory.knows(host)) unlisted_.insert(host);
    }
    for (const auto& move : request.underway) add_underway(move);
    for (const auto& waiting : request.waiting) {
      if (!refuse_unreadable(waiting.guest) && !refuse_domain(waiting) &&
          !refuse_for_pause(waiting.guest))
        add_mover(waiting);
    }
  }

  const Problem& problem() const { return problem_; }

  // Whether most hosts cannot run some guest, and so few can that they might slow the drain.
  bool is_short_of_hosts() const {
    return std::ranges::any_of(fits_,
                               [&](const auto& entry) {
                                 const size_t able = to_.permitted.size() -
                                                     entry.second.unable.size() -
                                                     entry.second.unsure.size();
                                 return able < std::min(kAmpleHosts, to_.permitted.size() / 2);
                               }) &&
           drain_.routes().empty();
  }

  Plan interpret(const placement::Placement& placement) {
    Plan plan{.permitted = to_.permitted, .has_small_racks = to_.has_small_racks};
    for (const auto& placed : placement.moves) {
      plan.steps.push_back({describe(placed), placed.host_seconds, placed.work});
      to_.candidates.at(to_.hosts.name(placed.host)).take(problem_.movers[placed.mover]);
      const auto& mover = problem_.movers[placed.mover];
      if (mover.namesakes != placement::kNoGroup)
        with_namesake_[mover.namesakes].insert(to_.hosts.name(placed.host));
      for (const int other : mover.needs_own_rack ? placement.unplaced : std::vector<int>()) {
        if (problem_.movers[other].group == mover.group)
          closed_racks_[other].insert(plan.steps.back().move.destination_rack());
      }
      auto& totals = plan.totals;
      const auto nonzero = std::min<uint64_t>(mover.memory, mover.content->nonzero_bytes);
      totals.set_memory_bytes(totals.memory_bytes() + mover.memory);
      totals.set_zero_bytes(totals.zero_bytes() + mover.memory - nonzero);
      totals.set_core_bytes(totals.core_bytes() + placed.core_bytes);
      totals.set_similarity_bytes(totals.similarity_bytes() + placed.similarity_bytes);
    }
    for (const int mover : placement.unplaced) plan.steps.push_back(refuse(mover, placement));
    plan.steps.insert(plan.steps.end(), unfit_.begin(), unfit_.end());
    add_totals(placement, plan.totals);
    return plan;
  }

 private:
  // Which of the candidates could run a guest. Most guests of a drain share one.
  struct Fit : HostChecks::Fit {
    std::vector<int> avoid;
    bool has_no_rack = false;
  };

  const Fit& fit_of(const PlanRequest::Waiting& waiting) {
    const proto::GuestDefinition& guest = cluster_.records.guest(waiting.guest)->definition();
    const std::string& place = ledger::route_of(drain_, guest.name()).destination();
    std::optional<NeedAnswers::Key> needs;
    if (guest.has_libvirt()) needs = survey_.hosts().key_of(guest);
    const auto [entry, is_new] = fits_.try_emplace({place, needs, waiting.takes_small_racks});
    Fit& fit = entry->second;
    if (!is_new) return fit;
    const auto& open = waiting.takes_small_racks ? to_.permitted : to_.in_large_racks;
    fit = {fit_on_route(cluster_.records, survey_.hosts(), guest, place, open)};
    fit.has_no_rack = open.empty();
    if (!waiting.takes_small_racks) {
      fit.unable.insert(fit.unable.end(), to_.in_small_racks.begin(), to_.in_small_racks.end());
      std::ranges::sort(fit.unable);
    }
    for (const auto* hosts : {&fit.unable, &fit.unsure}) {
      for (const std::string& host : *hosts) fit.avoid.push_back(to_.hosts.find(host));
    }
    std::erase(fit.avoid, kNowhere);
    return fit;
  }

  void add_underway(const PlanRequest::Underway& move) {
    const proto::GuestRecord& guest = *cluster_.records.guest(move.guest);
    const int from = to_.racks.find(cluster_.records.rack_of(guest.owner()));
    const int to = to_.racks.find(cluster_.records.rack_of(move.destination));
    if (from == kNowhere || to == kNowhere) return;
    problem_.promised[{from, to}] += move.bytes_left;
    const auto content = survey_.content(guest.definition());
    auto& held = problem_.racks[to].held;
    held.insert(held.end(), content->samples.begin(), content->samples.end());
  }

  bool refuse_unreadable(const std::string& name) {
    const proto::GuestRecord& guest = *cluster_.records.guest(name);
    const std::string& group = guest.definition().group();
    const bool lacks_host = cluster_.records.rack_of(guest.owner()).empty();
    const std::string key =
        lacks_host ? cluster_.ledger.hosts.key(guest.owner()) : cluster_.what_hides_group(group);
    if (key.empty()) return false;
    unfit_.push_back(
        {.move = refused_move(
             guest, fmt::format("the store's record {} is unreadable; see docs/store.md", key))});
    return true;
  }

  // No cap slows a move within a rack.
  bool may_stay_in(const std::string& rack, const std::string& guest) const {
    const std::string& place = ledger::route_of(drain_, guest).destination();
    return std::ranges::any_of(cluster_.records.hosts_in(rack), [&](const std::string& host) {
      return to_.candidates.contains(host) &&
             (place.empty() || cluster_.records.is_in(place, host));
    });
  }

  bool refuse_for_pause(const std::string& name) {
    const proto::GuestRecord& guest = *cluster_.records.guest(name);
    const Duration max_pause = cluster_.max_pause(guest.definition(), drain_.gang());
    std::string reason = survey_.why_pause_cannot_fit(name, max_pause);
    const auto max_slowdown = cluster_.max_slowdown(guest.definition(), drain_.gang());
    const std::string& rack = cluster_.records.rack_of(guest.owner());
    if (reason.empty() && max_slowdown && !may_stay_in(rack, name)) {
      reason = why_too_fast(survey_.pause(name),
                            {.max_slowdown = *max_slowdown,
                             .max_pause = max_pause,
                             .cap = cluster_.records.cap_within(rack, drain_.cap_bits_per_second()),
                             .compress = drain_.gang().compress()});
    }
    if (reason.empty()) return false;
    unfit_.push_back({.move = refused_move(guest, reason), .pause_unfit = true});
    return true;
  }

  bool refuse_domain(const PlanRequest::Waiting& waiting) {
    const proto::GuestRecord& guest = *cluster_.records.guest(waiting.guest);
    std::string reason = ledger::why_it_must_stay(guest.definition());
    const Fit& fit = reason.empty() ? fit_of(waiting) : fits_anywhere_;
    if (reason.empty()) reason = fit.obstacle;
    const auto [why, may_pass] = reason.empty() ? nova_.refusal_of(guest, to_.permitted)
                                                : NovaLimits::Refusal{reason, !fit.unsure.empty()};
    if (why.empty()) return false;
    Plan::Step step{.move = refused_move(guest, why),
                    .may_fit_later = may_pass,
                    .cannot_move = !reason.empty() && fit.obstacle.empty()};
    if (!fit.obstacle.empty() && !may_pass && may_be_shut_down(cluster_, waiting.guest)) {
      step.also_ask = hosts_that_have_not_refused(guest.definition());
      step.cannot_move = step.also_ask.empty();
    }
    unfit_.push_back(std::move(step));
    return true;
  }

  // A cordon, a cap or `--to` closes a host only for now, so such hosts count too.
  std::vector<std::string> hosts_that_have_not_refused(const proto::GuestDefinition& domain) const {
    std::vector<std::string> hosts;
    for (const auto& [host, stored] : cluster_.ledger.hosts.readable()) {
      if (!cluster_.records.covers(drain_, host)) hosts.push_back(host);
    }
    const std::vector<std::string> unable = survey_.hosts().fit_of(domain, hosts).unable;
    std::erase_if(hosts, [&](auto& host) { return std::ranges::binary_search(unable, host); });
    return hosts;
  }

  void add_mover(const PlanRequest::Waiting& waiting) {
    const proto::GuestRecord& guest = *cluster_.records.guest(waiting.guest);
    const proto::GuestDefinition& definition = guest.definition();
    Problem::Mover mover{.source_rack = to_.racks.find(cluster_.records.rack_of(guest.owner())),
                         .source_host = sources_.add(guest.owner()),
                         .memory = definition.memory_bytes(),
                         .content = survey_.content(definition),
                         .tried_rack = to_.racks.find(waiting.tried_rack),
                         .source_bytes_per_second = speed_of(cluster_, guest.owner())};
    mover.huge = ledger::huge_pages_of(definition);
    const std::string& staged = ledger::staged_guest(drain_.staging(), waiting.guest).destination();
    mover.staged_rack = to_.racks.find(cluster_.records.rack_of(staged));
    mover.staged_host = to_.hosts.find(staged);
    if (const int host = to_.hosts.find(waiting.returns_to); host != kNowhere) {
      mover.staged_rack = problem_.hosts[host].rack;
      mover.staged_host = host;
    }
    if (cluster_.is_exclusive(definition.group())) mover.group = to_.groups.add(definition.group());
    for (const auto& host : waiting.avoid) mover.avoid.push_back(to_.hosts.find(host));
    for (const auto& host : waiting.failed_hosts) {
      if (to_.hosts.find(host) != kNowhere) mover.failed_on.push_back(to_.hosts.find(host));
    }
    const Fit& fit = *fit_of_mover_.emplace_back(&fit_of(waiting));
    mover.avoid.insert(mover.avoid.end(), fit.avoid.begin(), fit.avoid.end());
    mover.is_mirrored = !definition.has_libvirt();
    mover.vcpus = definition.vcpus();
    mover.needs_own_rack = cluster_.wants_separate_racks(definition.group());
    Names& closed = closed_racks_.emplace_back(cluster_.racks_closed_to(definition));
    if (mover.needs_own_rack) {
      if (!unlisted_racks_) unlisted_racks_ = racks_that_may_hide_domains(cluster_);
      closed.insert(unlisted_racks_->begin(), unlisted_racks_->end());
    }
    for (const std::string& rack : closed) {
      for (const auto& host : cluster_.records.hosts_in(rack))
        mover.avoid.push_back(to_.hosts.find(host));
    }
    std::ranges::sort(mover.avoid);
    if (!drain_.gang().compress()) {
      Content raw = *mover.content;
      raw.compressed_share = 1;
      raw.similarity_saving = 0;
      mover.content = std::make_shared<Content>(std::move(raw));
    }
    for (const auto& file : definition.libvirt().local_files()) {
      const double bytes = core_bytes_of(file, drain_.gang());
      const int number = files_.add(file.path());
      (file.is_written() ? mover.written_file_bytes : mover.read_file_bytes[number]) += bytes;
      // An earlier attempt has left what it has sent.
      if (!waiting.returns_to.empty() || survey_.is_file_staged(waiting.guest, file.path())) {
        mover.staged_file_bytes += file.is_written() ? bytes : 0;
        mover.staged_files.insert(number);
      }
      if (file.is_written()) mover.disk_bytes += file.allocated_bytes();
    }
    mover.rank = cluster_.rank(definition, drain_);
    if (const std::string& name = definition.libvirt().name(); !name.empty()) {
      const auto [first, is_new] = first_of_name_.try_emplace(name, problem_.movers.size());
      if (!is_new) mover.namesakes = problem_.movers[first->second].namesakes = first->second;
    }
    problem_.movers.push_back(std::move(mover));
    nova_.add_to(problem_, to_.hosts, guest);
    movers_.add(waiting.guest);
    unsurveyed_ += !survey_.knows(waiting.guest);
  }

  api::PlannedMove begin_move(int mover) const {
    api::PlannedMove move;
    move.set_guest(movers_.name(mover));
    move.set_source(sources_.name(problem_.movers[mover].source_host));
    move.set_memory_bytes(problem_.movers[mover].memory);
    return move;
  }

  api::PlannedMove describe(const placement::Placement::Move& placed) const {
    api::PlannedMove move = begin_move(placed.mover);
    move.set_destination(to_.hosts.name(placed.host));
    move.set_destination_rack(to_.racks.name(problem_.hosts[placed.host].rack));
    move.set_core_bytes(placed.core_bytes);
    if (placed.throttled) {
      const auto& mover = problem_.movers[placed.mover];
      move.set_throttled(fmt::format("it writes {}/s, and a cap of {} may not keep up with that",
                                     format_bytes(mover.content->dirty_bytes_per_second),
                                     format_bit_rate(to_.caps[mover.source_rack])));
    }
    return move;
  }

  // Why a host that has the memory for a mover was not given it. It completes "the host ...".
  std::string why_held_up(const std::string& host, int mover) const {
    if (unreachable_.contains(host)) return "is unreachable";
    if (std::ranges::binary_search(fit_of_mover_[mover]->unsure, host))
      return "has not said whether it could run it";
    if (unlisted_.contains(host)) return "has not listed its domains";
    const int number = to_.hosts.find(host);
    if (number == kNowhere)
      return fmt::format("is in a rack with fewer than {} live hosts", drain_.gang().copies());
    if (std::ranges::binary_search(problem_.movers[mover].avoid, number))
      return "has just failed to take it";
    return "is short of disk for its pages, or a neighbour that mirrors them is";
  }

  static std::string describe_held_up(const std::map<std::string, Names>& by_cause) {
    std::vector<std::string> causes;
    for (const auto& [cause, hosts] : by_cause) {
      const std::string others =
          hosts.size() > 1 ? fmt::format(" (and {} more)", hosts.size() - 1) : "";
      causes.push_back(fmt::format("{}{} {}", *hosts.begin(), others, cause));
    }
    return fmt::format("every host with memory for it is held up: {}", fmt::join(causes, "; "));
  }

  Plan::Step refuse(int number, const placement::Placement& placement) const {
    const Problem::Mover& mover = problem_.movers[number];
    const Fit& fit = *fit_of_mover_[number];
    Plan::Step step{begin_move(number)};
    step.may_fit_later = guests_are_starting_;
    bool crowded_by_group = false, crowded_by_name = false;
    std::vector<int> roomy;
    std::map<std::string, Names> held_up;  // those, by cause
    for (const auto& [host, room] : to_.candidates) {
      if (room.free_memory < mover.memory || std::ranges::binary_search(fit.unable, host)) continue;
      if (!room.free_pools.has_room_for(mover.memory, mover.huge)) continue;
      if (has(room.groups, mover.group) || closed_racks_[number].contains(room.rack)) {
        crowded_by_group = true;
        continue;
      }
      if (value_at(with_namesake_, mover.namesakes).contains(host)) {
        crowded_by_name = true;
        continue;
      }
      roomy.push_back(to_.hosts.find(host));
      held_up[why_held_up(host, number)].insert(host);
    }
    if (!roomy.empty()) {
      const auto [why, may_pass] = nova_.why_full(problem_, placement, number, roomy);
      step.may_fit_later = why.empty() || may_pass;
      step.move.set_refused(!why.empty() ? why : describe_held_up(held_up));
      return step;
    }
    if (to_.permitted.empty() && !cordoned_.empty()) {
      step.move.set_refused("no permitted host can take it");
    } else if (fit.has_no_rack && !mover.is_mirrored) {
      step.move.set_refused("no permitted rack has an uncordoned host with libvirt");
    } else if (fit.has_no_rack) {
      step.move.set_refused(
          fmt::format("no permitted rack has {} uncordoned hosts to keep replicas of its image",
                      drain_.gang().copies()));
    } else if (crowded_by_name) {
      step.move.set_refused("every host that could take it gets another domain of its name");
    } else if (crowded_by_group) {
      step.move.set_refused(
          fmt::format("every host with room for it {}has a guest of its group, {}{}",
                      mover.needs_own_rack ? "or its rack " : "", to_.groups.name(mover.group),
                      mover.needs_own_rack && !unlisted_racks_->empty()
                          ? ", or may have one on a host that has not listed its domains"
                          : ""));
    } else {
      step.move.set_refused(fmt::format("no permitted host {}has {} of {} left for it",
                                        fit.unable.empty() ? "" : "that could run it ",
                                        format_bytes(mover.memory),
                                        mover.huge.total() > 0 ? "huge pages" : "memory"));
    }
    if (!cordoned_.empty()) *step.move.mutable_refused() += ": " + cordoned_;
    return step;
  }

  void add_totals(const placement::Placement& placement, api::Plan& totals) const {
    double shared = 0;
    for (const auto& move : placement.moves) shared += move.shared_bytes;
    totals.set_shared_bytes(std::max(0.0, shared));
    totals.set_seconds(placement.seconds);
    totals.set_host_seconds(placement.host_seconds);
    totals.set_cap_bits_per_second(drain_.cap_bits_per_second());
    totals.set_unsurveyed(unsurveyed_);
    for (size_t rack = 0; rack < to_.caps.size(); ++rack) {
      if (placement.bytes_out[rack] + placement.bytes_in[rack] == 0) continue;
      auto* uplink = totals.add_uplinks();
      uplink->set_rack(to_.racks.name(rack));
      uplink->set_cap_bits_per_second(to_.caps[rack]);
      uplink->set_bytes_out(placement.bytes_out[rack]);
      uplink->set_bytes_in(placement.bytes_in[rack]);
    }
  }

  // These two only while the Planner is being made: they change afterwards.
  const ClusterView& cluster_;
  const Survey& survey_;

  const PlanRequest& request_;
  const proto::DrainRecord& drain_;
  const bool guests_are_starting_ = cluster_.is_starting_guests();
  const std::string cordoned_ =
      is_routed(drain_) ? "" : why_destinations_are_cordoned(cluster_.records, drain_);
  Problem problem_;
  Destinations to_{cluster_, survey_, request_, problem_};
  NovaLimits nova_{cluster_, drain_};
  Numbering sources_, movers_, files_;
  std::map<std::string, int> first_of_name_;  // the first mover that has each name in libvirt
  Names unreachable_, unlisted_;              // of the permitted hosts
  std::vector<Plan::Step> unfit_;
  std::map<std::tuple<std::string, std::optional<NeedAnswers::Key>, bool>, Fit> fits_;
  const Fit fits_anywhere_{};
  std::vector<const Fit*> fit_of_mover_;
  std::vector<Names> closed_racks_;      // by mover: those that others of its group have or get
  std::map<int, Names> with_namesake_;   // by Mover::namesakes: the hosts that get one
  std::optional<Names> unlisted_racks_;  // any group may have a guest there
  uint32_t unsurveyed_ = 0;
};

}  // namespace

// Files are not sampled. zstd leaves 42% of installed systems: see journal/local-disks.md.
double core_bytes_of(const proto::LibvirtDomain::LocalFile& file, const proto::Gang& gang) {
  constexpr double kCompressedShare = 0.45;
  return file.allocated_bytes() * (gang.compress() ? kCompressedShare : 1);
}

Task<Plan> place_guests(const ClusterView& cluster, const Survey& survey, PlanRequest request) {
  for (;;) {
    // The problem is made on the loop. Drains take turns, and leave as much time for all else.
    while (now() < cluster.next_plan) co_await sleep(cluster.next_plan - now());
    const auto has_gone = [&](auto& each) { return cluster.records.guest(each.guest) == nullptr; };
    std::erase_if(request.waiting, has_gone);
    std::erase_if(request.underway, has_gone);
    // An open drain may have moved a dry run's guest meanwhile.
    const bool is_dry_run = cluster.ledger.drains.find(request.drain.gang().id()) == nullptr;
    std::erase_if(request.waiting, [&](const auto& each) {
      const std::string& host = cluster.records.guest(each.guest)->owner();
      return is_dry_run && !cluster.records.evicts(request.drain, each.guest, host);
    });
    const Time began = now();
    Planner planner(cluster, survey, request);
    cluster.next_plan = now() + std::min<Duration>(now() - began, 1s);
    if (planner.is_short_of_hosts() && survey.racks().widen()) continue;
    const auto placed = co_await compute().run([&] { return placement::place(planner.problem()); });
    if (!placed.unplaced.empty() && survey.racks().widen()) continue;
    co_return co_await compute().run([&] { return planner.interpret(placed); });
  }
}

}  // namespace gangway::control
