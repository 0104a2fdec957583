#include "control/drain/planner.h"

#include "base/pool.h"
#include "control/drain/numbering.h"
#include "control/drain/routes.h"
#include "control/nova/limits.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/huge_pages.h"
#include "ledger/rules/staging.h"

namespace gangway::control {
namespace {

using placement::kNowhere;
using placement::Problem;

constexpr size_t kAmpleHosts = 256;
constexpr double kMinHostSpeed = 10e6;  // bytes a second; a host that says less is not believed

// Translates from the cluster to a Problem, and from its Placement back.
class Planner {
 public:
  Planner(const ClusterView& cluster, const Survey& survey, const PlanRequest& request)
      : cluster_(cluster), survey_(survey), request_(request), drain_(request.drain) {
    problem_.dedup = drain_.gang().dedup();
    for (const auto& [rack, hosts] : cluster.records.racks()) add_rack(rack, hosts);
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
                                 const size_t able = permitted_.size() -
                                                     entry.second.unable.size() -
                                                     entry.second.unsure.size();
                                 return able < std::min(kAmpleHosts, permitted_.size() / 2);
                               }) &&
           drain_.routes().empty();
  }

  Plan interpret(const placement::Placement& placement) {
    Plan plan{.permitted = permitted_, .has_small_racks = has_small_racks_};
    for (const auto& placed : placement.moves) {
      plan.steps.push_back({describe(placed), placed.host_seconds, placed.work});
      candidates_.at(hosts_.name(placed.host)).take(problem_.movers[placed.mover]);
      const auto& mover = problem_.movers[placed.mover];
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
  // A host that the drain is permitted to use, even if it cannot just now.
  struct Candidate {
    uint64_t free_memory = 0;
    std::vector<int> groups;
    std::string rack;
    PagePools free_pools;

    void take(const Problem::Mover& mover) {
      free_memory -= mover.memory;
      free_pools.take(mover.memory, mover.huge);
      if (mover.group != placement::kNoGroup) groups.push_back(mover.group);
    }
  };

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
    const auto& open = waiting.takes_small_racks ? permitted_ : in_large_racks_;
    fit = {fit_on_route(cluster_.records, survey_.hosts(), guest, place, open)};
    fit.has_no_rack = open.empty();
    if (!waiting.takes_small_racks) {
      fit.unable.insert(fit.unable.end(), in_small_racks_.begin(), in_small_racks_.end());
      std::ranges::sort(fit.unable);
    }
    for (const auto* hosts : {&fit.unable, &fit.unsure}) {
      for (const std::string& host : *hosts) fit.avoid.push_back(hosts_.find(host));
    }
    std::erase(fit.avoid, kNowhere);
    return fit;
  }

  uint64_t cap_of(const std::string& rack) const {
    uint64_t cap = cluster_.records.cap_within(rack, drain_.cap_bits_per_second());
    for (const uint64_t other : value_at(request_.others.caps, rack)) cap = std::min(cap, other);
    return cap;
  }

  double speed_of(const std::string& host) const {
    const uint64_t speed = cluster_.racks.health(host).bytes_per_second;
    return speed == 0 ? placement::kAmpleSpeed
                      : std::clamp<double>(speed, kMinHostSpeed, placement::kAmpleSpeed);
  }

  void add_rack(const std::string& name, const Names& hosts) {
    const int rack = racks_.add(name);
    const size_t drains = 1 + value_at(request_.others.caps, name).size();
    caps_.push_back(cap_of(name));
    problem_.racks.push_back({.bytes_per_second = caps_.back() / 8.0 / drains,
                              .held = {survey_.held(name).begin(), survey_.held(name).end()}});
    problem_.racks.back().is_preferred = has(drain_.prefer(), name);
    if (!survey_.racks().has(drain_, name)) return;

    const auto staying = [&](const std::string& host) {
      return !will_be_cordoned(cluster_.records, drain_, host);
    };
    const int copies = drain_.gang().copies();
    const bool is_small = std::ranges::count_if(hosts, staying) < copies;
    const bool usable = std::ranges::count_if(hosts, [&](const std::string& host) {
                          return cluster_.racks.live(host) && staying(host);
                        }) >= (is_small ? 1 : copies);

    bool has_room = false;
    for (const auto& host : hosts) {
      if (!staying(host) || (is_small && !cluster_.records.has_libvirt(host))) continue;
      has_small_racks_ |= is_small;
      if (is_small && !uses_small_racks_) continue;
      (is_small ? in_small_racks_ : in_large_racks_).push_back(host);
      const Candidate& room = candidates_[host] = room_on(host);
      permitted_.push_back(host);
      has_room |= room.free_memory > 0 && cluster_.racks.live(host);
    }
    if (usable && has_room) add_hosts(rack, hosts);
  }

  void add_hosts(int rack, const Names& hosts) {
    const int first = problem_.hosts.size();
    for (const auto& host : hosts) {
      if (!cluster_.racks.live(host) || !candidates_.contains(host)) continue;
      if (!cluster_.inventory.knows(host)) continue;  // it may be full
      const Candidate& room = candidates_[host];
      const proto::HostRecord& record = *cluster_.ledger.hosts.find(host);
      hosts_.add(host);
      problem_.hosts.push_back(
          {.rack = rack,
           .free_memory = room.free_memory,
           .free_disk = cluster_.free_disk(host) + value_at(request_.taken, host).disk,
           .groups = room.groups,
           .bytes_per_second = speed_of(host),
           .memory = record.memory_bytes(),
           .cores = static_cast<double>(record.cores()),
           .vcpus = cluster_.records.load(host).vcpus,
           .free_pools = room.free_pools});
    }
    for (int host = first; host < std::ssize(problem_.hosts); ++host) {
      for (const auto& name : cluster_.mirrors_of(hosts_.name(host), drain_.gang().copies())) {
        // A dry run has cordoned nothing, so a host that it would empty may be among them.
        const int mirror = hosts_.find(name);
        if (mirror != kNowhere) problem_.hosts[host].mirrors.push_back(mirror);
      }
    }
  }

  Candidate room_on(const std::string& host) {
    Candidate room{cluster_.free_memory(host)};
    const PlanRequest::Taken& own = value_at(request_.taken, host);
    room.rack = cluster_.records.rack_of(host);
    room.free_memory += own.memory;
    room.free_pools = cluster_.free_pools(host);
    room.free_pools.take(own.memory, own.huge, -1);
    room.free_memory -= std::min(room.free_memory, value_at(request_.others.memory, host));
    for (const auto& group : cluster_.exclusive_groups(host)) {
      if (!own.groups.contains(group)) room.groups.push_back(groups_.add(group));
    }
    return room;
  }

  void add_underway(const PlanRequest::Underway& move) {
    const proto::GuestRecord& guest = *cluster_.records.guest(move.guest);
    const int from = racks_.find(cluster_.records.rack_of(guest.owner()));
    const int to = racks_.find(cluster_.records.rack_of(move.destination));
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

  bool refuse_for_pause(const std::string& name) {
    const proto::GuestRecord& guest = *cluster_.records.guest(name);
    const std::string reason =
        survey_.why_pause_cannot_fit(name, cluster_.max_pause(guest.definition(), drain_.gang()));
    if (reason.empty()) return false;
    unfit_.push_back({.move = refused_move(guest, reason), .pause_unfit = true});
    return true;
  }

  bool refuse_domain(const PlanRequest::Waiting& waiting) {
    const proto::GuestRecord& guest = *cluster_.records.guest(waiting.guest);
    std::string reason = ledger::why_it_must_stay(guest.definition());
    const Fit& fit = reason.empty() ? fit_of(waiting) : fits_anywhere_;
    if (reason.empty()) reason = fit.obstacle;
    const auto [why, may_pass] = reason.empty() ? nova_.refusal_of(guest, permitted_)
                                                : NovaLimits::Refusal{reason, !fit.unsure.empty()};
    if (why.empty()) return false;
    unfit_.push_back({.move = refused_move(guest, why), .may_fit_later = may_pass});
    return true;
  }

  void add_mover(const PlanRequest::Waiting& waiting) {
    const proto::GuestRecord& guest = *cluster_.records.guest(waiting.guest);
    const proto::GuestDefinition& definition = guest.definition();
    Problem::Mover mover{.source_rack = racks_.find(cluster_.records.rack_of(guest.owner())),
                         .source_host = sources_.add(guest.owner()),
                         .memory = definition.memory_bytes(),
                         .content = survey_.content(definition),
                         .tried_rack = racks_.find(waiting.tried_rack),
                         .source_bytes_per_second = speed_of(guest.owner())};
    mover.huge = ledger::huge_pages_of(definition);
    const std::string& staged = ledger::staged_guest(drain_.staging(), waiting.guest).destination();
    mover.staged_rack = racks_.find(cluster_.records.rack_of(staged));
    mover.staged_host = hosts_.find(staged);
    if (cluster_.is_exclusive(definition.group())) mover.group = groups_.add(definition.group());
    for (const auto& host : waiting.avoid) mover.avoid.push_back(hosts_.find(host));
    for (const auto& host : waiting.failed_hosts) {
      if (hosts_.find(host) != kNowhere) mover.failed_on.push_back(hosts_.find(host));
    }
    const Fit& fit = *fit_of_mover_.emplace_back(&fit_of(waiting));
    mover.avoid.insert(mover.avoid.end(), fit.avoid.begin(), fit.avoid.end());
    mover.is_mirrored = !definition.has_libvirt();
    mover.vcpus = definition.vcpus();
    mover.needs_own_rack = cluster_.wants_separate_racks(definition.group());
    const Names& closed = closed_racks_.emplace_back(cluster_.racks_closed_to(definition));
    for (const std::string& rack : closed) {
      for (const auto& host : cluster_.records.hosts_in(rack))
        mover.avoid.push_back(hosts_.find(host));
    }
    std::ranges::sort(mover.avoid);
    if (!drain_.gang().compress()) {
      Content raw = *mover.content;
      raw.compressed_share = 1;
      raw.similarity_saving = 0;
      mover.content = std::make_shared<Content>(std::move(raw));
    }
    problem_.movers.push_back(std::move(mover));
    nova_.add_to(problem_, hosts_, guest);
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
    move.set_destination(hosts_.name(placed.host));
    move.set_destination_rack(racks_.name(problem_.hosts[placed.host].rack));
    move.set_core_bytes(placed.core_bytes);
    if (placed.throttled) {
      const auto& mover = problem_.movers[placed.mover];
      move.set_throttled(fmt::format("it writes {}/s, and a cap of {} may not keep up with that",
                                     format_bytes(mover.content->dirty_bytes_per_second),
                                     format_bit_rate(caps_[mover.source_rack])));
    }
    return move;
  }

  Plan::Step refuse(int number, const placement::Placement& placement) const {
    const Problem::Mover& mover = problem_.movers[number];
    const Fit& fit = *fit_of_mover_[number];
    Plan::Step step{begin_move(number)};
    step.may_fit_later = guests_are_starting_;
    bool crowded_by_group = false;
    std::vector<int> roomy;
    for (const auto& [host, room] : candidates_) {
      if (room.free_memory < mover.memory || std::ranges::binary_search(fit.unable, host)) continue;
      if (!room.free_pools.has_room_for(mover.memory, mover.huge)) continue;
      if (has(room.groups, mover.group) || closed_racks_[number].contains(room.rack)) {
        crowded_by_group = true;
        continue;
      }
      roomy.push_back(hosts_.find(host));
    }
    if (!roomy.empty()) {
      const auto [why, may_pass] = nova_.why_full(problem_, placement, number, roomy);
      step.may_fit_later = why.empty() || may_pass;
      step.move.set_refused(!why.empty() ? why
                                         : "every host with memory for it is unreachable, is short "
                                           "of disk or of live neighbours to "
                                           "keep replicas, or has just failed to take it");
      return step;
    }
    if (fit.has_no_rack && !mover.is_mirrored) {
      step.move.set_refused("no permitted rack has an uncordoned host with libvirt");
    } else if (fit.has_no_rack) {
      step.move.set_refused(
          fmt::format("no permitted rack has {} uncordoned hosts to keep replicas of its image",
                      drain_.gang().copies()));
    } else if (crowded_by_group) {
      step.move.set_refused(
          fmt::format("every host with room for it {}has a guest of its group, {}",
                      mover.needs_own_rack ? "or its rack " : "", groups_.name(mover.group)));
    } else {
      step.move.set_refused(fmt::format("no permitted host {}has {} of {} left for it",
                                        fit.unable.empty() ? "" : "that could run it ",
                                        format_bytes(mover.memory),
                                        mover.huge.total() > 0 ? "huge pages" : "memory"));
    }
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
    for (size_t rack = 0; rack < caps_.size(); ++rack) {
      if (placement.bytes_out[rack] + placement.bytes_in[rack] == 0) continue;
      auto* uplink = totals.add_uplinks();
      uplink->set_rack(racks_.name(rack));
      uplink->set_cap_bits_per_second(caps_[rack]);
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
  const bool uses_small_racks_ =
      std::ranges::any_of(request_.waiting, &PlanRequest::Waiting::takes_small_racks);
  Problem problem_;
  NovaLimits nova_{cluster_, drain_};
  Numbering racks_, hosts_, sources_, groups_, movers_;
  std::vector<Plan::Step> unfit_;
  std::vector<uint64_t> caps_;  // by rack
  absl::flat_hash_map<std::string, Candidate> candidates_;
  std::vector<std::string> permitted_;  // the candidates' names
  std::vector<std::string> in_large_racks_,
      in_small_racks_;  // the same, as in PlanRequest::Waiting
  bool has_small_racks_ = false;
  std::map<std::tuple<std::string, std::optional<NeedAnswers::Key>, bool>, Fit> fits_;
  const Fit fits_anywhere_{};
  std::vector<const Fit*> fit_of_mover_;
  std::vector<Names> closed_racks_;  // by mover: those that others of its group have or get
  uint32_t unsurveyed_ = 0;
};

}  // namespace

Task<Plan> place_guests(const ClusterView& cluster, const Survey& survey, PlanRequest request) {
  for (;;) {
    // The problem is made on the loop. Drains take turns, and leave as much time for all else.
    while (now() < cluster.next_plan) co_await sleep(cluster.next_plan - now());
    const auto has_gone = [&](auto& each) { return cluster.records.guest(each.guest) == nullptr; };
    std::erase_if(request.waiting, has_gone);
    std::erase_if(request.underway, has_gone);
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
