#pragma once

#include <list>
#include "control/drain/failing_hosts.h"
#include "control/drain/leaving_guest.h"
#include "control/drain/losses.h"
#include "control/drain/outlook.h"
#include "control/plan/forecast.h"
#include "control/plan/survey.h"
#include "control/state/routes.h"
#include "control/state/stall_clock.h"

namespace gangway::control {

// Whether a drain's plan knows of every change. One that is being made can become stale too.
enum class PlanState { kCurrent, kStale, kMaking, kMakingStale };

// What the parts of one open drain know. follow() keeps it in step with the ledger, from which a
// new coordinator rebuilds it. Loop only.
class DrainState {
 public:
  // Starts a task of the term, which keeps the whole drain alive.
  using StartTask = std::function<void(std::string what, std::function<Task<>()> body)>;
  DrainState(ClusterView& cluster, const proto::DrainRecord& drain, StartTask start_task);

  struct Followed {
    bool needs_plan = false;
    bool needs_survey = false;
  };
  Followed follow(const Changes& changes);

  const std::string& id() const { return record.gang().id(); }
  size_t count(Stage stage) const { return in_stage_[static_cast<int>(stage)]; }
  void set_stage(LeavingGuest& entry, Stage stage);
  bool is_planning() const { return plan == PlanState::kMaking || plan == PlanState::kMakingStale; }
  void invalidate_plan() { plan = is_planning() ? PlanState::kMakingStale : PlanState::kStale; }
  bool has_moves() const { return count(Stage::kOrdered) > 0 || !moving.empty(); }  // or orders
  void use_rack(const std::string& rack);
  bool is_busy(const std::string& rack) const;  // with the moves of any drain

  // The guests that are to leave one rack.
  struct Source {
    std::list<LeavingGuest*> queue;  // those ordered or waiting with a destination, in order
  };
  struct SlowHost {
    std::string cause;
    std::optional<Forecast> forecast;  // for the guests that leave it; none once it has recovered
  };

  ClusterView& cluster;
  const StartTask start_task;
  const Time began = now();
  proto::DrainRecord record;
  // Moves began before this state was made, as when the record has been unreadable for a while.
  const bool is_taken_up_late = cluster.records.has_opened_a_move(record.gang().id());
  PlanState plan = PlanState::kStale;
  SoleTask closing;
  std::map<std::string, LeavingGuest> guests;  // never removed
  std::set<LeavingGuest*> moving;
  std::map<std::string, Source> sources;
  size_t withdrawing = 0;                               // orders that may still be opened
  std::map<std::string, api::Uplink> uplinks_at_start;  // of every rack that the drain uses
  Names entered;                                        // the racks that a move was opened into
  std::map<std::string, uint64_t> off_rack_pages;       // by guest
  Names replica_hosts;  // those that have held or wanted an image that it copies off its rack
  struct Sent {
    uint64_t bytes = 0;
    double slowdown = 0;
  };
  std::map<uint64_t, Sent> sent;  // by move: what its source has said, until the ledger has that
  uint64_t guest_changes = 0;     // grows whenever the record of one of its guests changes
  Time last_decision;
  StallClock stall{began};
  FailingHosts failing;
  Survey survey{cluster};
  Losses losses{cluster, record};
  Forecast forecast;
  Outlook outlook{*this};
  std::map<std::string, SlowHost> slow_hosts;  // all that have been slow in this drain
  std::string awaited_on_hosts;                // while it is closing
  double planned_seconds = 0;  // by the first plan, if this coordinator began the drain

 private:
  void note_guest(const std::string& name);
  void note_replicas(const proto::Image& image);
  LeavingGuest& note_guest_of(const proto::MoveRecord& move);
  void note_move(const proto::MoveRecord& move);
  void count_stops();
  void excuse_stops_after_failures();
  void note_sent();
  void note_progress(LeavingGuest& entry);
  void judge_hosts_by(const proto::MoveRecord& move);
  bool is_undisturbed(const proto::MoveRecord& move, const LeavingGuest& entry) const;

  std::array<size_t, static_cast<int>(Stage::kDown) + 1> in_stage_{};
  Names without_stats_;           // the guests of RetryPolicy::moves_without_stats()
  Time last_failure_at_ = began;  // in any of its racks, for which stops have been excused
  bool has_new_fault_ = false;    // a move has been aborted for one since then
  Followed followed_;
  bool knew_guests_ = false;  // by the last step, the hosts had listed their domains
};

}  // namespace gangway::control
