#pragma once

#include "control/drain/drain_state.h"
#include "control/drain/overdue_clock.h"

namespace gangway::control {

// Makes a drain give up once it has made no progress for StallClock::kLimit, whatever the
// cause. No other part of a drain needs a timeout for that. Loop only.
//
// The ledger and the racks' reports show most progress. When they show none, the watchdog asks the
// hosts that should be at work for the drain, since one large image may take hours to send.
class Watchdog {
 public:
  explicit Watchdog(DrainState& state);  // it takes over the stall that an earlier term stored
  void step();
  bool is_overdue() const;  // work is reported, but has had no result for too long
  const Names& working_racks() const { return working_racks_; }

 private:
  using Guests = std::vector<const proto::GuestRecord*>;

  void observe();
  std::pair<size_t, size_t> count_things_left() const;
  size_t count_handed_over() const;
  Guests awaited_guests() const;
  StallClock::Moves moves_among(const Guests& guests) const;
  void await_results(const Guests& guests);
  std::map<std::string, proto::AskLastWork> questions_about(const Guests& guests) const;
  uint64_t count_moves(proto::MoveRecord::Outcome outcome) const;
  void store_stall();
  Task<> give_up();

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  OverdueClock results_{now()};
  Names working_racks_;
  Time next_look_;
  Time next_question_;
  std::pair<size_t, size_t> things_left_;
  size_t handed_over_ = 0;
  uint64_t aborts_ = count_moves(proto::MoveRecord::ABORTED);
  double shares_sent_ = 0;  // by the open moves
  SoleTask giving_up_, storing_;
};

// Asks hosts, by rack, when they last worked, and tells `clock`. Silence is no progress.
Task<> ask_for_work(ClusterView& cluster, std::map<std::string, proto::AskLastWork> questions,
                    StallClock& clock);

}  // namespace gangway::control
