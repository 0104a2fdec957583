#include "model.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <list>

#include "control/scheduler/meters.h"
#include "domain_figures.h"
#include "rack/budget.h"
#include "switchover.h"

namespace gangway::model {
namespace {

using control::Situation;
using rack::Budget;

constexpr Duration kStep = 500us;   // also the time that a message takes
constexpr Duration kWindow = 20ms;  // of the cap: what a move may have waiting for grants
constexpr Duration kDecideEvery = 50ms;
constexpr Duration kReportEvery = 250ms;
constexpr size_t kPiecesInBatch = 8;
constexpr double kFingerprintShare = 8.0 / kPageSize;
constexpr double kHeaders = 1.012;

// A move sends nothing while it starts, and from its pause until its source's copy is gone.
constexpr Duration kStarting = 80ms;
constexpr Duration kEnding = 120ms;
constexpr double kStartingBytesPerSecond = 12e9;
constexpr double kEndingBytesPerSecond = 10e9;

// As the lab's guests write.
constexpr double kColdWrites = 0.1;
constexpr double kRewrittenShare = 0.2;  // of a written page: what crosses
constexpr double kHotRounds = 10;
constexpr double kRoundBytesPerSecond = 400e6;  // of memory: each page is hashed again

class Player {
 public:
  Player(const Scenario& scenario, const Machines& machines, uint64_t seed)
      : scenario_(scenario),
        problem_(scenario.problem),
        machines_(machines),
        placement_(placement::place(problem_)),
        racks_(problem_.racks.size()),
        stored_(problem_.hosts.size()),
        stops_(placement_.moves.size()),
        random_(seed) {
    for (size_t rack = 0; rack < racks_.size(); ++rack) {
      racks_[rack].out.set_cap(8 * cap());
      racks_[rack].in.set_cap(8 * cap());
      racks_[rack].held.insert(problem_.racks[rack].held.begin(), problem_.racks[rack].held.end());
    }
    situation_.caps.resize(racks_.size(), cap());
    for (const auto& host : problem_.hosts) {
      situation_.hosts.push_back(
          {.rack = host.rack, .spare_memory = static_cast<int64_t>(host.free_memory)});
    }
    situation_.hosts.resize(problem_.hosts.size() + scenario.source_hosts);
    for (const auto& planned : placement_.moves) {
      const auto& mover = problem_.movers[planned.mover];
      const int source = problem_.hosts.size() + mover.source_host;
      situation_.hosts[source].rack = mover.source_rack;
      situation_.hosts[planned.host].spare_memory -= mover.memory;
      situation_.guests.push_back(
          {.source = source,
           .destination = planned.host,
           .is_domain = machines.uneven.has_value(),
           .memory = mover.memory,
           .work = planned.work,
           .bytes_left = planned.core_bytes,
           .write_bytes_per_second = mover.content->write_bytes_per_second(),
           .host_seconds = planned.host_seconds});
    }
    outcome_.sources_done.resize(scenario.source_hosts);
    if (machines.uneven) make_hosts_uneven();
  }

  Outcome play() {
    outcome_.planned_seconds = placement_.seconds;
    for (; ended_ < placement_.moves.size(); now_ += step_) {
      for (Move& move : moves_) {
        if (is_every(kReportEvery)) report(move);
      }
      if (is_every(kDecideEvery)) schedule();
      produce();
      for (Move& move : moves_) advance(move);
      for (Rack& rack : racks_) grant(rack);
      moves_.remove_if([&](const Move& move) { return now_ >= move.ends; });
      outcome_.mean_moves += moves_.size() * to_seconds(step_);
    }
    outcome_.seconds = to_seconds(now_ - kStart);
    outcome_.mean_moves /= outcome_.seconds;
    std::ranges::sort(outcome_.sources_done);
    return outcome_;
  }

 private:
  static constexpr Time kStart = Time() + 1h;

  struct Move;
  struct Rack {
    Budget out, in;
    std::map<Budget::AskId, Move*> asking_out, asking_in;
    absl::flat_hash_set<placement::Sample> held;
  };
  struct Move {
    int number;  // in the Situation
    int mover, host;
    Rack *from, *to;
    Time begins;
    Time ordered{};
    Time ends = Time::max();
    size_t next_piece = 0;
    bool in_rounds = false;
    // The batch that is being sent: its bytes of memory, and what each of those costs.
    double memory_left = 0, wire = 0, stored = 0;
    double backlog = 0;
    bool asking = false;
    double priority = 0;
    proto::MoveProgress progress;
    control::PaceMeter meter;
    std::optional<Switchover> switchover;  // of a domain
    bool is_aborted = false;
  };
  struct Stops {  // of one domain, in vain
    int count = 0;
    Time last;
  };

  void make_hosts_uneven() {
    uneven_.emplace(problem_.hosts.size(), scenario_.source_hosts, *machines_.uneven, random_);
    shared_.emplace(*uneven_, random_);
    for (int number = 0; number < std::ssize(situation_.hosts); ++number) {
      situation_.hosts[number].processors = number;
      situation_.hosts[number].cores = uneven_->cores(number);
    }
    now_ += from_seconds(kSurveySeconds);
  }
  int source_of(const Move& move) const { return situation_.guests[move.number].source; }
  double speed_of(const Move& move) const {
    return uneven_ ? uneven_->speed_between(source_of(move), move.host) : 1;
  }

  double cap() const { return problem_.racks[0].bytes_per_second; }
  bool is_every(Duration interval) const { return (now_ - kStart) % interval == 0s; }

  void report(Move& move) {
    Situation::Guest& guest = situation_.guests[move.number];
    move.meter.note(move.progress, now_);
    guest.pace = move.meter.pace();
    guest.share_left = move.progress.share_left();
    guest.bytes_left = guest.share_left * placement_.moves[move.number].core_bytes;
    guest.seconds_open = to_seconds(now_ - (uneven_ ? move.ordered : move.begins));
    if (move.in_rounds) guest.phase = Situation::Phase::kConverging;
    if (!uneven_) return;
    if (move.ends != Time::max()) guest.phase = Situation::Phase::kEnding;
    move.switchover->note_starvation();
    for (const int host : {guest.source, move.host})
      strain_.note_core_wait(std::to_string(host), uneven_->core_wait(host), kMaxPause, now_);
  }

  // A host that the plan did not choose must first be asked about a domain.
  bool has_answered(int number, int host) {
    if (!uneven_ || host == situation_.guests[number].destination) return true;
    return now_ >= asked_.try_emplace({number, host}, now_).first->second + kAnswerTakes;
  }

  // As the Dispatcher does.
  bool may_start(int number) const {
    if (stops_[number].count + 1 < kMaxStopsInVain) return true;
    return now_ >= stops_[number].last + kRestBeforeLastStop;
  }

  void schedule() {
    for (size_t host = 0; uneven_ && host < situation_.hosts.size(); ++host)
      situation_.hosts[host].strain = strain_.of(std::to_string(host), now_);
    const auto may = [&](int number, int host) {
      return may_start(number) && has_answered(number, host);
    };
    const control::Decision decision =
        control::decide(situation_, {may, may, [&](int number, int) { return may_start(number); }});
    for (const auto& [number, host] : decision.starts) {
      Situation::Guest& guest = situation_.guests[number];
      situation_.hosts[guest.destination].spare_memory += guest.memory;
      situation_.hosts[host].spare_memory -= guest.memory;
      guest.destination = host;
      guest.phase = Situation::Phase::kSending;
      moves_.push_back({number, placement_.moves[number].mover, host,
                        &racks_[situation_.hosts[guest.source].rack],
                        &racks_[situation_.hosts[host].rack],
                        now_ + kStarting + from_seconds(guest.memory / kStartingBytesPerSecond)});
      Move& move = moves_.back();
      move.progress.set_share_left(1);
      move.ordered = now_;
      if (!uneven_) continue;
      move.begins = now_ + from_seconds(kStartingDomainSeconds / std::sqrt(speed_of(move)));
      move.switchover.emplace(*shared_, guest.source, host, stops_[number].count);
    }
    for (Move& move : moves_) move.priority = decision.priorities[move.number];
  }

  enum Resource { kCores, kIn, kOut, kResources };
  double capacity_of(int host, Resource resource) const {
    if (uneven_) return resource == kCores ? uneven_->memory_rate(host) : uneven_->link(host, now_);
    return (resource == kCores ? machines_.host_memory : machines_.link) *
           (host % 16 == 1 ? machines_.slow_host : 1);
  }

  // Shares each host's cores and links among the moves that have room in their windows.
  void produce() {
    struct Demand {
      Move* move;
      double bytes;  // of memory
      absl::InlinedVector<std::pair<size_t, double>, 6>
          costs;  // the share of a resource for each byte
    };
    const double seconds = to_seconds(step_);
    std::vector<Demand> demands;
    for (Move& move : moves_) {
      const double room = (uneven_ ? kGrantOfDomain : cap() * to_seconds(kWindow)) - move.backlog;
      if (move.memory_left <= 0 || room <= 0 || (uneven_ && move.asking)) continue;
      const double rate =
          speed_of(move) * std::min(move.in_rounds ? kRoundBytesPerSecond : machines_.move_memory,
                                    machines_.move_wire / move.wire);
      Demand& demand = demands.emplace_back(
          &move, std::min({rate * seconds, room / move.wire, move.memory_left}));
      const auto use = [&](int host, Resource resource, double cost) {
        demand.costs.emplace_back(host * kResources + resource,
                                  cost / (capacity_of(host, resource) * seconds));
      };
      const int source = problem_.hosts.size() + problem_.movers[move.mover].source_host;
      use(source, kCores, 1);
      use(source, kOut, move.wire);
      use(move.host, kCores, 1);
      use(move.host, kIn, move.stored);
      if (uneven_) {  // a domain's pages have no mirror
        use(move.host, kOut, move.stored - std::min(move.wire, move.stored));
        continue;
      }
      use(move.host, kOut,
          2 * move.stored - std::min(move.wire, move.stored));  // it serves as much as it fetches
      use(problem_.hosts[move.host].mirrors[0], kIn, move.stored);
    }
    // The second pass hands out what moves that were held up elsewhere left over in the first.
    std::vector<double> used((problem_.hosts.size() + scenario_.source_hosts) * kResources);
    for (int pass = 0; pass < 2; ++pass) {
      std::vector<double> wanted(used.size());
      for (const Demand& demand : demands) {
        for (const auto& [resource, cost] : demand.costs) wanted[resource] += demand.bytes * cost;
      }
      auto before = used;
      for (Demand& demand : demands) {
        double share = 1;
        for (const auto& [resource, cost] : demand.costs) {
          share = std::min(share, std::max(0.0, 1 - before[resource]) / (wanted[resource] + 1e-12));
        }
        const double bytes = demand.bytes * share;
        for (const auto& [resource, cost] : demand.costs) used[resource] += bytes * cost;
        demand.bytes -= bytes;
        demand.move->memory_left -= bytes;
        demand.move->backlog += bytes * demand.move->wire;
      }
    }
    for (size_t host = 0; uneven_ && host < situation_.hosts.size(); ++host)
      uneven_->note_use(host, used[host * kResources + kCores], step_);
  }

  void advance(Move& move) {
    if (now_ >= move.ends) end(move);
    if (now_ < move.begins || move.ends != Time::max()) return;
    if (move.memory_left < 1 && !move.in_rounds) next_batch(move);
    if (move.asking) {
      move.progress.set_uplink_wait_seconds(move.progress.uplink_wait_seconds() +
                                            to_seconds(step_));
      return;
    }
    if (uneven_ && move.backlog < kGrantOfDomain - 1 && move.memory_left >= 1) return;
    if (move.backlog >= 1) {
      move.asking = true;
      move.to->asking_in[move.to->in.ask(std::ceil(move.backlog), urgency(move), now_,
                                         move.priority)] = &move;
    } else if (move.memory_left < 1 && move.switchover) {
      switch_over(move);
    } else if (move.memory_left < 1) {
      move.ends =
          now_ + kEnding + from_seconds(problem_.movers[move.mover].memory / kEndingBytesPerSecond);
    }
  }

  void switch_over(Move& move) {
    const Switchover::Event event = move.switchover->step(now_);
    if (event == Switchover::kNone) return;
    if (event != Switchover::kMoved) {
      ++outcome_.late_pauses;
      stops_[move.number] = {stops_[move.number].count + 1, now_};
    }
    if (event == Switchover::kCancelled) return;
    move.is_aborted = event == Switchover::kAborted;
    move.ends = now_ + kEndingDomain;
    const bool was_late = stops_[move.number].last >= move.ordered;
    for (const int host : {source_of(move), move.host})
      strain_.note_pause(std::to_string(host), was_late ? 1 : 0.5, now_);
  }

  void end(const Move& move) {
    Situation::Guest& guest = situation_.guests[move.number];
    if (move.is_aborted && stops_[move.number].count < kMaxStopsInVain) {
      guest.phase = Situation::Phase::kWaiting;
      guest.share_left = 1;
      guest.bytes_left = placement_.moves[move.number].core_bytes;
      guest.pace.reset();
      guest.seconds_open = 0;
      guest.has_pages_there = guest.wants_quiet_hosts = guest.is_last_try = true;
      return;
    }
    ++ended_;
    outcome_.left_behind += move.is_aborted;
    outcome_.sources_done[guest.source - problem_.hosts.size()] = to_seconds(now_ - kStart);
    guest = {.drain = -1, .phase = Situation::Phase::kSilent};
  }

  void next_batch(Move& move) {
    const Scenario::Guest& guest = scenario_.guests[move.mover];
    const placement::Content& content = *problem_.movers[move.mover].content;
    const size_t count = std::min(kPiecesInBatch, guest.pieces.size() - move.next_piece);
    move.progress.set_share_left(1 - 1.0 * move.next_piece / guest.pieces.size());
    if (count == 0) {
      const double written = content.dirty_bytes_per_second * to_seconds(now_ - move.begins);
      move.in_rounds = true;
      move.memory_left =
          std::min(kColdWrites * written, content.nonzero_bytes) +
          std::min(kHotRounds * guest.hot_bytes, content.dirty_bytes_per_second * kHotRounds);
      move.wire = move.stored = kRewrittenShare;
      return;
    }
    move.memory_left = count * content.bytes_per_sample;
    move.wire = kFingerprintShare;
    move.stored = 0;
    for (const auto& piece : std::span(guest.pieces).subspan(move.next_piece, count)) {
      const double share = piece.compressed_bytes / move.memory_left;
      if (move.to->held.insert(piece.sample).second) move.wire += share * kHeaders;
      if (stored_[move.host].insert(piece.sample).second) move.stored += share;
    }
    if (uneven_) move.wire *= kDomainsExcess;
    move.next_piece += count;
  }

  static proto::AskGrant::Urgency urgency(const Move& move) {
    return move.in_rounds ? proto::AskGrant::CATCHING_UP : proto::AskGrant::BULK;
  }

  // The destination's leader grants first, and then the source's.
  void grant(Rack& rack) {
    for (const Budget::Grant& grant : rack.in.grant(now_)) {
      Move& move = *rack.asking_in.extract(grant.id).mapped();
      move.from->asking_out[move.from->out.ask(grant.bytes, urgency(move), now_, move.priority)] =
          &move;
    }
    for (const Budget::Grant& grant : rack.out.grant(now_)) {
      Move& move = *rack.asking_out.extract(grant.id).mapped();
      move.asking = false;
      move.backlog -= grant.bytes;
      rack.out.release(grant.bytes, now_ + step_);
      move.to->in.release(grant.bytes, now_ + step_);
      move.progress.set_wire_bytes(move.progress.wire_bytes() + grant.bytes);
    }
  }

  const Scenario& scenario_;
  const placement::Problem& problem_;
  const Machines machines_;
  const Duration step_ = machines_.uneven ? kStepOfDomains : kStep;
  const placement::Placement placement_;
  Situation situation_;  // a guest that has gone counts as silent
  std::vector<Rack> racks_;
  std::vector<absl::flat_hash_set<placement::Sample>> stored_;  // by host
  std::vector<Stops> stops_;                                    // by guest
  std::map<std::pair<int, int>, Time> asked_;                   // by guest and host
  std::mt19937_64 random_;
  std::optional<UnevenHosts> uneven_;
  std::optional<Switchover::Shared> shared_;
  control::StrainMeter strain_;
  std::list<Move> moves_;
  size_t ended_ = 0;
  Time now_ = kStart;
  Outcome outcome_;
};

}  // namespace

Outcome play(const Scenario& scenario, const Machines& machines, uint64_t seed) {
  return Player(scenario, machines, seed).play();
}

}  // namespace gangway::model
